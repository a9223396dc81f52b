// What the spec and a view say of the archive, which keeps chosen keys on disk. See docs/archive.md.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "format/hash.h"
#include "format/hidden_key.h"

namespace tessera {

using Prefixes = std::vector<std::string>;  // The empty one stands for every key.

// Given a prefix in place of a key, it tells of all the keys that start with that.
inline bool has_prefix(const Prefixes& prefixes, Bytes key) {
  const Bytes name = name_in(key);
  return !is_ring(key) && std::ranges::any_of(prefixes, [name](const std::string& prefix) {
    return name.starts_with(prefix);
  });
}

inline bool covers(const Prefixes& wide, const Prefixes& narrow) {
  return std::ranges::all_of(narrow, [&](const std::string& prefix) { return has_prefix(wide, prefix); });
}

// Of the keys that both have.
inline Prefixes common_prefixes(const Prefixes& one, const Prefixes& other) {
  Prefixes common;
  for (const Prefixes* each : {&one, &other}) {
    for (const std::string& prefix : *each) {
      if (has_prefix(one, prefix) && has_prefix(other, prefix) && !has_prefix(common, prefix))
        common.push_back(prefix);
    }
  }
  return common;
}

struct Archiving {
  std::vector<std::string> archivers;  // Each has a whole copy. With none, nothing is archived.
  Prefixes prefixes;

  bool keeps(Bytes key) const { return !archivers.empty() && has_prefix(prefixes, key); }
  uint32_t hash_of_prefixes() const {
    uint64_t hash = 0;
    for (const std::string& prefix : prefixes) hash += checksum(prefix);
    return static_cast<uint32_t>(hash);
  }
  friend bool operator==(const Archiving&, const Archiving&) = default;
  void fields(auto& io) { io(archivers, prefixes); }
};

// What the keys that are not archived are once the archive alone has been restored, as by a cold start.
enum class OtherKeys : uint8_t {
  kUndeclared,  // In a cluster that 0.4.0 began to archive. They await a backup, since there may be one.
  kAbsent,
  kAwaitBackup,
};

// The archive's share of the keys that a loss has taken.
struct Refill {
  uint64_t loss = 0;
  Prefixes prefixes;

  void fields(auto& io) { io(loss, prefixes); }
};

// A stream's id has a hash of its archiver's address above 40 random bits, so a folder tells whose it is. The
// ids of keepers of 0.4.0 are odd, and tell nothing.
constexpr int kStreamOwnerAt = 40;
inline uint64_t new_stream_id(Bytes archiver, uint64_t random) {
  return (checksum(archiver) << kStreamOwnerAt) | (random >> (64 - kStreamOwnerAt) & ~uint64_t{1}) | 2;
}
inline bool may_be_stream_of(Bytes archiver, uint64_t id) {
  return id % 2 != 0 || (id ^ new_stream_id(archiver, 0)) >> kStreamOwnerAt == 0;
}

// A view's promise that an archiver's stream of a shard has every change that has left the log. The next
// keeper can therefore go on with it.
struct ListedStream {
  // With one of these as its id, an entry promises nothing, and `basis` is the id of a stream that has ended.
  //
  // It kept up until the shard lost its index or was split, and the next one has not fallen behind. Or it
  // still flows and keeps up, though folding does not wait for it.
  static constexpr uint64_t kBridge = 0;
  // It has all that was committed before the last accepted loss, in which the shard has kept its index.
  static constexpr uint64_t kWitness = 1;
  // The shard has lost blocks again since its streams ended, so those may have held writes that no file has.
  static constexpr uint64_t kGap = 2;

  uint64_t basis = 0;  // A hash of the archiver's address, the prefixes and the count of accepted losses.
  uint64_t id = 0;

  bool is_promise() const { return id > kGap; }
  bool keeps_up() const { return is_promise() || id == kBridge; }
  friend bool operator==(const ListedStream&, const ListedStream&) = default;
  void fields(auto& io) { io(basis, id); }
};

// It stands beside the listed streams from an accepted loss until they have a pass from after its replay.
constexpr ListedStream kReplayUnsent{.basis = 0, .id = ListedStream::kWitness};

}  // namespace tessera
