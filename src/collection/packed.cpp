#include "collection/packed.h"

#include <boost/container/small_vector.hpp>
#include <mutex>
#include <set>

#include "base/check.h"

namespace tessera::collection {
namespace {

using Length = uint32_t;

std::optional<Bytes> take_word(Bytes& rest) {
  if (rest.size() < sizeof(Length) || load<Length>(rest.data()) > rest.size() - sizeof(Length))
    return std::nullopt;
  const Bytes word = rest.substr(sizeof(Length), load<Length>(rest.data()));
  rest = {word.end(), rest.end()};
  return word;
}

class PackedSink final : public Sink {
 public:
  explicit PackedSink(std::string& out) : out_(out) {}

  void ok() override { bulk("OK"); }
  void null() override { out_ += char{TESSERA_NULL}; }
  void null_array() override { null(); }
  void integer(int64_t value) override { put(TESSERA_INTEGER, value); }
  void score(double value) override { put(TESSERA_SCORE, value); }
  void bulk(Bytes value) override {
    if (out_.size() + value.size() > kMaxReplyBytes) throw Overrun(kReplyTooLarge);
    put(TESSERA_BYTES, static_cast<Length>(value.size()));
    out_ += value;
  }
  void array(size_t count) override { put(TESSERA_ARRAY, uint64_t{count}); }
  void set(size_t count) override { put(TESSERA_MEMBERS, uint64_t{count}); }
  void map(size_t pairs) override { put(TESSERA_FIELDS, uint64_t{pairs}); }
  void pairs(size_t count) override { array(count); }
  void pair() override { array(2); }

 private:
  void put(tessera_kind kind, auto number) {
    out_.append(1, static_cast<char>(kind)).append(bytes_of(number));
  }

  std::string& out_;
};

// No refusal quotes a user's bytes, so there are only some dozens.
const char* kept_for_ever(Bytes refusal) {
  static std::mutex mutex;
  static auto& all = *new std::set<std::string>;
  const std::scoped_lock held(mutex);
  return all.emplace(refusal.substr(refusal.starts_with("ERR ") ? 4 : 0)).first->c_str();
}

}  // namespace

const Command* find_command(Bytes name) {
  for (const std::span<const Command> family : command_families()) {
    const auto found =
        std::ranges::find_if(family, [name](const Command& each) { return is(name, each.name); });
    if (found != family.end()) return &*found;
  }
  return nullptr;
}

const char* find_misuse(Bytes words, bool may_write) {
  const Command* command = find_command(take_word(words).value_or(""));
  if (command == nullptr) return "the first word names no command on a collection";
  if (command->find_keys != nullptr) return "only the gateway has the commands that may take several keys";
  if (command->writes() && !may_write) return "a command that writes needs TESSERA_COLLECTION_CHANGE";
  int64_t count = 2;  // The name and the key.
  while (take_word(words)) ++count;
  if (!words.empty()) return "the last word is cut short";
  return count == command->arity || (command->arity < 0 && count >= -command->arity)
             ? nullptr
             : "the command has the wrong number of arguments";
}

const char* run_packed(Bytes key, Bytes words, Holder& holder, uint64_t seed, std::string& reply) {
  const Command* command = find_command(take_word(words).value_or(""));
  TESSERA_CHECK(command != nullptr, "a command's words were not checked");
  boost::container::small_vector<WordSlice, 8> slices{{0, static_cast<uint32_t>(key.size())}};
  while (const std::optional<Bytes> word = take_word(words))
    slices.push_back({static_cast<uint32_t>(word->data() - key.data()), static_cast<uint32_t>(word->size())});
  reply.clear();
  PackedSink sink(reply);
  Random random(mix(seed));
  try {
    command->run({Args(key.data(), {slices.data(), slices.size()}), {&holder, 1}, sink, random});
  } catch (const CommandError& error) {
    reply.clear();
    return kept_for_ever(error.what());
  }
  return nullptr;
}

size_t pack_words(std::span<const tessera_bytes> words, MutableBytes packed) {
  size_t size = 0;
  for (const tessera_bytes& word : words) size += sizeof(Length) + word.size;
  if (size > packed.size()) return size;
  for (char* end = packed.data(); const tessera_bytes& word : words)
    end = append(append(end, bytes_of(static_cast<Length>(word.size))), {word.data, word.size});
  return size;
}

bool take_element(Bytes& reply, tessera_element& element) {
  if (reply.empty() || static_cast<uint8_t>(reply.front()) > TESSERA_FIELDS) return false;
  element = {.kind = static_cast<uint8_t>(reply.front())};
  reply.remove_prefix(1);
  if (element.kind == TESSERA_NULL) return true;
  if (element.kind == TESSERA_BYTES) {
    const std::optional<Bytes> word = take_word(reply);
    if (word) element.bytes = {word->data(), word->size()};
    return word.has_value();
  }
  if (reply.size() < sizeof(int64_t)) return false;
  if (element.kind == TESSERA_SCORE) {
    element.score = load<double>(reply.data());
  } else {
    element.integer = load<int64_t>(reply.data());
  }
  reply.remove_prefix(sizeof(int64_t));
  return true;
}

}  // namespace tessera::collection
