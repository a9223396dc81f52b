// A record's guard: what transactions keep beside a key's value. docs/protocol-layers.md describes the
// protocol.
//
// A transaction writes an *intent* on each of its keys but one, the *anchor*. It then commits with one write
// of the anchor, which stores a *decision*. A record is *pending* while it has an intent or a decision.
//
//   expiry 64 | fenced 8 | has an intent 8
//   intent:    id 128 | ticket 128 | priority 64 | began 64 | changes 8 | hides 8 | fenced 8 | anchor |
//              present 8 | type 8 | expiry 64 | value
//   decisions: id 128 | time 64 | keys, to the end
//
// Widths are in bits. The anchor, the value, the list of keys and each key in it follow a length of 32 bits.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/record.h"
#include "format/spec.h"

namespace tessera {

// After this long, anyone may remove an intent or a decision. Until then an owner whose commit ended as
// unknown can learn the outcome from its decision.
constexpr int64_t kAbandonedAfterMs = 3000;

// Random, and new for each attempt. It is also the version of every value that the transaction writes.
struct TransactionId {
  Word word;
  friend bool operator==(const TransactionId&, const TransactionId&) = default;
};

// What a get of a key returns.
struct KeyContents {
  bool present = false;
  uint8_t type = 0;
  int64_t expires_at_ms = 0;
  Bytes value;
};

// It keeps other writers off the key until its transaction has ended.
struct Intent {
  TransactionId id;
  // The transaction can commit only while its anchor is at this version, and is not fenced. If this is zero,
  // it can commit only while the anchor has its intent.
  Word ticket;
  uint64_t priority = 0;  // Of two transactions that want each other's keys, the one with the lower waits.
  int64_t began_ms = 0;
  bool changes = false;  // Otherwise it only locks the key, and `next` is empty.
  // The transaction takes effect before its commit, when it checks keys that it has not locked. So gets must
  // wait for its end.
  bool hides = false;
  bool fenced = false;  // No transaction may use the version of `next` as its ticket.
  Bytes anchor;
  KeyContents next;
};

// It says that a transaction has committed, and stays until none of the listed keys has its intent.
struct Decision {
  TransactionId id;
  int64_t made_ms = 0;
  Bytes keys;
};

struct Guard {
  // A pending record has no expiry of its own, so that nothing deletes it. This is its value's or its mark's.
  int64_t expires_at_ms = 0;
  bool fenced = false;  // No transaction may use the key's present version as its ticket.
  std::optional<Intent> intent;
  PooledVector<Decision> decisions;

  bool pending() const { return intent || !decisions.empty(); }
  bool empty() const { return !pending() && !fenced; }
  bool has_intent_of(TransactionId id) const { return intent && intent->id == id; }
  bool has_decision_of(TransactionId id) const;

  uint64_t size() const;  // Of the encoding, which is empty for an empty guard.
  Buffer encode() const;
  // The result points into `bytes`. Empty if they are not a guard.
  static std::optional<Guard> decode(Bytes bytes);
};

// The guard of a whole record, which only a bug could have left malformed.
Guard guard_of(const Record& record);
// What the key held before any intent. It is what the key holds unless that intent's transaction committed.
KeyContents contents_of(const Record& record, const Guard& guard);

// An intent holds two values, so its frame may exceed largest_frame(). This is the most that the cluster's
// log and segments can take.
uint64_t largest_guarded_frame(const Geometry& geometry);

// Decision::keys.
void append_key(std::string& keys, Bytes key);
std::vector<Bytes> split_keys(Bytes keys);

}  // namespace tessera
