// Part of tessera.hpp: commands on hashes, sets, sorted sets and lists.
#ifndef TESSERA_COLLECTION_HPP
#define TESSERA_COLLECTION_HPP

#include <array>
#include <charconv>
#include <type_traits>

#include "tessera/answer.hpp"
#include "tessera/collection.h"

namespace tessera {
inline namespace v3 {

// One of Redis's commands on one collection. Its arguments are strings or numbers.
//
//   const CollectionCommand raise("zincrby", "board", 10, "ann");
//   client.submit(raise.request().request_id("match:7"));
class CollectionCommand {
 public:
  template <class... Words>
  CollectionCommand(std::string_view name, std::string_view key, const Words&... words)
      : op_(tessera_command_op(c_bytes(name))), key_(key) {
    add(name);
    (add(words), ...);
  }

  CollectionCommand& add(std::string_view word) {
    const tessera_bytes bytes = c_bytes(word);
    const std::size_t size = tessera_pack_words(&bytes, 1, nullptr, 0);
    words_.resize(words_.size() + size);
    tessera_pack_words(&bytes, 1, &words_[words_.size() - size], size);
    return *this;
  }
  template <class Number, std::enable_if_t<std::is_arithmetic_v<Number>, int> = 0>
  CollectionCommand& add(Number number) {
    std::array<char, 64> digits{};
    const char* const end = std::to_chars(digits.data(), digits.data() + digits.size(), number).ptr;
    return add(std::string_view(digits.data(), static_cast<std::size_t>(end - digits.data())));
  }

  // It points into this command, and may be a step of a transaction.
  Request request() const& { return Request::on_collection(op_, key_, words_); }

 private:
  tessera_op op_;
  std::string key_;
  std::string words_;
};

// What such a command has answered. It is TESSERA_NULL after a failure or a repeat.
struct CollectionReply {
  tessera_kind kind = TESSERA_NULL;
  std::int64_t integer = 0;
  double score = 0;
  std::string bytes;
  std::vector<CollectionReply> items;  // Those of a hash take turns: a field, and then its value.

  CollectionReply() = default;
  // From the `value` of a result, an answer or a step.
  explicit CollectionReply(std::string_view value) {
    tessera_bytes rest = c_bytes(value);
    take(rest);
  }

 private:
  void take(tessera_bytes& rest) {
    tessera_element element{};
    if (tessera_next_element(&rest, &element) == 0) return;
    kind = static_cast<tessera_kind>(element.kind);
    integer = element.integer;
    score = element.score;
    bytes = view_of(element.bytes);
    if (kind < TESSERA_ARRAY) return;
    items.resize(std::min(static_cast<std::size_t>(integer) * (kind == TESSERA_FIELDS ? 2 : 1), rest.size));
    for (CollectionReply& item : items) item.take(rest);
  }
};

struct [[nodiscard]] CollectionAnswer : Answer {
  explicit CollectionAnswer(Answer answer) : Answer(std::move(answer)), reply(value) {}

  CollectionReply reply;
};

}  // namespace v3
}  // namespace tessera

#endif
