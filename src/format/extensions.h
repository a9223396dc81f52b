// The tagged extensions of a record. They lie end to end, with rising tags from 1. Widths are in bits.
//
//   tag 8 | size 24 | its bytes
//
// Keepers carry them as they are. A tag that changes what a record means needs a level that every client
// knows, so no client meets one that it would misread.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/check.h"

namespace tessera {

struct ExtensionHeader {
  uint32_t tag : 8;
  uint32_t size : 24;
};

inline std::string extension(uint8_t tag, Bytes bytes) {
  const ExtensionHeader header{tag, static_cast<uint32_t>(bytes.size())};
  TESSERA_CHECK(header.size == bytes.size(), "the extension is too large");
  return std::string(bytes_of(header)).append(bytes);
}

inline bool are_extensions(Bytes bytes) {
  for (uint32_t last_tag = 0; bytes.size() >= sizeof(ExtensionHeader);) {
    const auto header = load<ExtensionHeader>(bytes.data());
    if (header.tag <= last_tag || sizeof header + header.size > bytes.size()) return false;
    last_tag = header.tag;
    bytes.remove_prefix(sizeof header + header.size);
  }
  return bytes.empty();
}

}  // namespace tessera
