// What the stories of collections share.
#pragma once

#include "collection/packed.h"
#include "sim/transaction/market.h"

namespace tessera::sim {

// Its request lasts as long as it does.
class Line {
 public:
  Line(Bytes key, const std::vector<std::string>& words, Bytes id = {}) : key_(key), id_(id) {
    std::vector<tessera_bytes> all;
    all.reserve(words.size());
    for (const Bytes word : words) all.push_back({word.data(), word.size()});
    packed_.resize(collection::pack_words(all, {}));
    collection::pack_words(all, packed_);
    op_ = collection::find_command(*words.begin())->writes() ? TESSERA_COLLECTION_CHANGE
                                                             : TESSERA_COLLECTION_GET;
  }

  tessera_request request(uint32_t timeout_ms = 0) const {
    tessera_request made = step(op_, key_, packed_);
    made.request_id = {id_.data(), id_.size()};
    made.timeout_ms = timeout_ms;
    return made;
  }

 private:
  std::string key_;
  std::string id_;
  std::string packed_;
  tessera_op op_;
};

// The strings of a reply, end to end.
inline std::string text_of(const Answer& answer) {
  expect(answer.status == TESSERA_OK, "a command succeeds: " + answer.message);
  std::string text;
  tessera_element element;
  for (Bytes rest = answer.value; collection::take_element(rest, element);)
    text += Bytes(element.bytes.data, element.bytes.size);
  return text;
}

}  // namespace tessera::sim
