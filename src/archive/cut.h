// Finds a state of the keys that holds each transaction whole or not at all. See "The archive" in
// docs/protocol.md.
#pragma once

#include <deque>
#include <functional>
#include <set>
#include <unordered_map>

#include "archive/batch.h"
#include "format/guard.h"

namespace tessera::archiver {

using KeyFilter = std::function<bool(Bytes key)>;

// What the archive has of a key that is pending, or that has changed since a line's start.
struct KeyHistory {
  // Up to which of the line's passes an entry lies.
  enum Zone : uint8_t { kStart, kFloor, kCeiling, kTop };
  struct Sighting {
    Entry entry;
    Zone zone;
  };

  std::vector<Sighting> sightings;  // In the order of the stream. Only the first can be from the start.
};

struct Histories {
  std::unordered_map<Bytes, KeyHistory> keys;
  std::deque<std::string> storage;
  std::optional<ShardNote> note;

  // The same entry, in bytes of their own.
  Entry keep(const Entry& entry);
};

struct WordOrder {
  bool operator()(Word a, Word b) const { return std::pair(a.low, a.high) < std::pair(b.low, b.high); }
};
using Decided = std::set<Word, WordOrder>;  // The ids of transactions that have committed.
// From the payload of a backup's batch of them.
void add_decisions(Bytes ids, Decided& decided);

// The last loss that a key's shard has given up.
using LossesOf = std::function<uint64_t(Bytes key)>;
// For an intent whose decision has not been found. If so, its transaction may have committed all the same.
bool may_be_lost(const Intent& intent, const LossesOf& losses_of);

struct Cut {
  // With no guards. They point into the histories, and into `request_ids`. An absent key has one if it has
  // request ids, or had an intent, which a refill may still find on it.
  std::vector<Entry> entries;
  std::vector<std::vector<RequestId>> request_ids;
  Decided decided;     // The transactions whose changes it has, of those that were still open at its start.
  size_t dropped = 0;  // Versions up to the ceiling that it had to leave out.
  // Keys of the transactions that it has only in part, or whose fate was lost. A line of sound streams always
  // has a cut with none of the first kind.
  std::set<Bytes> torn;
  bool is_whole = true;  // There are none of the first kind.
};

// `decided` are further decisions, of anchors that are not among these keys or have dropped them.
Cut find_cut(std::span<const Histories* const> shards, Decided decided = {});

// The keys of the transactions that may be torn if every key keeps all of its history, although that of the
// lost ones breaks off. The histories have no start, and end at their ceiling.
std::set<Bytes> find_torn_by_loss(const Histories& histories, const KeyFilter& is_lost);

}  // namespace tessera::archiver
