// A record's guard: what transactions keep beside a key's value. See "Transactions" in docs/protocol.md.
//
// A transaction writes an *intent* on each of its keys but one, the *anchor*. It then commits with one write
// of the anchor, which stores a *decision*. A record is *pending* while it has an intent or a decision.
//
//   expiry 64 | fenced 8 | has an intent 8
//   intent:    id 128 | ticket 128 | priority 64 | began 64 | losses 64 | changes 8 | hides 8 | fenced 8 |
//              anchor | present 8 | expiry 64 | value
//   decisions: id 128 | time 64 | keys, to the end
//
// Widths are in bits. The anchor, the value, the list of keys and each key in it follow a length of 32 bits.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/record.h"

namespace tessera {

constexpr uint8_t kGuardTag = 1;
// From level 5 on: the tessera_type of the record's value, and that of its intent's. It is there only if one
// of them is a collection.
constexpr uint8_t kTypesTag = 2;
constexpr uint64_t kTypesBytes = 6;  // With its header.
// The expiry of a pending record. Nothing deletes it, and its slot tells readers and writers to read it.
constexpr int64_t kPendingExpiry = INT64_MAX;
// After this long, anyone removes an intent or a decision. Until then an owner whose commit ended as unknown
// can learn the outcome from its decision.
constexpr int64_t kAbandonedAfterMs = 3000;

// Random, and new for each attempt. It is also the version of every value that the transaction writes.
struct TransactionId {
  // Set in the second half of each, which tells such a version from a slot's.
  static constexpr uint64_t kMark = uint64_t{1} << 63;

  Word word;
  friend bool operator==(const TransactionId&, const TransactionId&) = default;
};

// What a get of a key returns.
struct KeyContents {
  bool present = false;
  int64_t expires_at_ms = 0;
  Bytes value;
  uint8_t type = TESSERA_STRING;
};

// It keeps other writers off the key until its transaction has ended.
struct Intent {
  TransactionId id;
  // The transaction can commit only while its anchor is at this version, and is not fenced. If this is zero,
  // it can commit only while the anchor has its intent.
  Word ticket;
  uint64_t priority = 0;  // Of two transactions that want each other's keys, the one with the lower waits.
  int64_t began_ms = 0;
  // The last loss that the anchor's shard had accepted. A later one may have taken the decision.
  uint64_t losses = 0;
  bool changes = false;  // Otherwise it only locks the key, and `next` is absent.
  // The transaction takes effect before its commit, when it checks keys that it has not locked. So gets must
  // wait for its end.
  bool hides = false;
  bool fenced = false;  // No transaction may use the version of `next` as its ticket.
  Bytes anchor;
  KeyContents next;

  // In the anchor's lock of one that hides: the time after which it begins no commit, or 0 for none.
  int64_t commit_by_ms() const { return changes ? 0 : next.expires_at_ms; }
  void set_commit_by(int64_t time_ms) { next.expires_at_ms = time_ms; }
};

// It says that a transaction has committed, and stays until none of the listed keys has its intent.
struct Decision {
  TransactionId id;
  int64_t made_ms = 0;
  Bytes keys;  // Those besides the anchor that it changes. See split_keys().
};

struct Guard {
  int64_t expires_at_ms = 0;  // What the record's own would be, if it were not pending.
  bool fenced = false;        // No transaction may use the key's present version as its ticket.
  std::optional<Intent> intent;
  PooledVector<Decision> decisions;
  uint8_t type = TESSERA_STRING;  // Of the record's value. A guard that has only this is empty.

  bool pending() const { return intent || !decisions.empty(); }
  bool empty() const { return !pending() && !fenced; }
  bool has_intent_of(TransactionId id) const { return intent && intent->id == id; }
  bool has_decision_of(TransactionId id) const;

  uint64_t size() const;  // Of the encoding.
  // A record's extensions, which are empty for an empty guard of a string.
  Buffer encode() const;
  // The guard among a record's extensions, into which it points. Nothing if it is malformed.
  static std::optional<Guard> decode(Bytes extensions);
};

inline bool has_guard(Bytes extensions) { return extensions.starts_with(static_cast<char>(kGuardTag)); }
// Of the value beside which these lie.
uint8_t type_in(Bytes extensions);
// Those of a record that has no guard. The bytes last for ever.
Bytes extensions_of_type(uint8_t type);

// The guard of a whole record, which only a bug could have left malformed.
Guard guard_of(const Record& record);
inline bool is_pending(const Record& record) {
  return record.expires_at_ms == kPendingExpiry && !record.extensions.empty() && guard_of(record).pending();
}
// What the key held before any intent. It is what the key holds unless that intent's transaction committed.
KeyContents contents_of(const Record& record, const Guard& guard);

// What a look at an attempt's anchor shows. An attempt never returns to an earlier one of these.
enum class Fate : uint8_t {
  kOpen,      // It has not taken effect, and may still commit.
  kChecking,  // It may still commit, and would then have taken effect already.
  kCommitted,
  kGone,  // It can no longer commit. Either it never did, or its decision has been collected.
  kLost,  // The same, or else an accepted loss has taken its decision.
};

// `version` is the anchor's, as users see it, and `losses` is the last loss that its shard has taken up.
Fate fate_of(const Intent& terms, const Guard& anchor, Word version, uint64_t losses);

// Decision::keys.
void append_key(std::string& keys, Bytes key);
std::vector<Bytes> split_keys(Bytes keys);

}  // namespace tessera
