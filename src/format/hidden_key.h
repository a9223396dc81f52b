// Keys of the store's own. Each is longer than any user's key, so none can equal one. Widths are in bytes.
//
//   name, padded with zeros 1,024 | id 16 | number 4 | the name's length 2 | kind 1 | zero 1
//
// The name comes first, so whatever chooses keys by a prefix takes a collection's pages with its head.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "tessera/tessera.h"

namespace tessera {

enum class Hidden : uint8_t {
  kPage = 1,  // Of the collection that it names. It is backed up and archived with that.
  kRing = 2,  // Of channels. No backup, archive or restore has it.
};

struct HiddenKeyTail {
  Word id;
  uint32_t number = 0;
  uint16_t name_bytes = 0;
  Hidden kind = Hidden::kPage;
  uint8_t zero = 0;
};

constexpr uint64_t kHiddenKeyTailBytes = 24;
constexpr uint64_t kHiddenKeyBytes = TESSERA_MAX_KEY_BYTES + kHiddenKeyTailBytes;

inline std::string hidden_key(Hidden kind, Bytes name, Word id = {}, uint32_t number = 0) {
  TESSERA_CHECK(name.size() <= TESSERA_MAX_KEY_BYTES, "the name of a hidden key is too long");
  const HiddenKeyTail tail{id, number, static_cast<uint16_t>(name.size()), kind};
  std::string key(name);
  key.resize(TESSERA_MAX_KEY_BYTES);
  return key.append(bytes_of(tail).substr(0, kHiddenKeyTailBytes));
}

constexpr bool is_hidden(Bytes key) { return key.size() == kHiddenKeyBytes; }
constexpr bool is_ring(Bytes key) {
  return is_hidden(key) &&
         key[TESSERA_MAX_KEY_BYTES + offsetof(HiddenKeyTail, kind)] == static_cast<char>(Hidden::kRing);
}

// The key that a user knows it by.
inline Bytes name_in(Bytes key) {
  if (!is_hidden(key)) return key;
  return key.substr(0, load<uint16_t>(&key[TESSERA_MAX_KEY_BYTES + offsetof(HiddenKeyTail, name_bytes)]));
}

}  // namespace tessera
