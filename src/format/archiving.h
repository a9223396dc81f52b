// What the spec and a view say of the archive, which keeps chosen keys on disk. See docs/archive.md.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "format/hash.h"

namespace tessera {

struct Archiving {
  std::vector<std::string> archivers;  // Each has a whole copy. With none, nothing is archived.
  std::vector<std::string> prefixes;   // The empty one stands for every key.

  bool keeps(Bytes key) const {
    return !archivers.empty() && std::ranges::any_of(prefixes, [key](const std::string& prefix) {
      return key.starts_with(prefix);
    });
  }
  uint32_t hash_of_prefixes() const {
    uint64_t hash = 0;
    for (const std::string& prefix : prefixes) hash += checksum(prefix);
    return static_cast<uint32_t>(hash);
  }
  friend bool operator==(const Archiving&, const Archiving&) = default;
  void fields(auto& io) { io(archivers, prefixes); }
};

// A view's promise that an archiver's stream of a shard has every change that has left the log. The next
// keeper can therefore go on with it.
struct ListedStream {
  uint64_t basis = 0;  // A hash of the archiver's address, the prefixes and the count of accepted losses.
  uint64_t id = 0;

  friend bool operator==(const ListedStream&, const ListedStream&) = default;
  void fields(auto& io) { io(basis, id); }
};

}  // namespace tessera
