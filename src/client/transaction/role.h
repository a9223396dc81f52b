// The single-key writes of which a transaction is made. Each is a Submission with one of these roles.
#pragma once

#include "format/guard.h"
#include "tessera/tessera.h"

namespace tessera {

class Standing;

enum class Role : uint8_t {
  kUser,  // No part of a transaction.
  // These carry one of the transaction's steps, and are refused if its condition is false.
  kLock,     // Writes an intent that changes nothing, and reads the key.
  kIntent,   // Writes an intent with the step's change.
  kRewrite,  // Turns the attempt's lock into such an intent.
  kCommit,   // Makes the step's change on the anchor, and stores the decision.
  kAlone,    // Is the whole of a transaction with one step.
  // Anyone may send these, any number of times.
  kFinish,   // Replaces the attempt's intent with its new value. The attempt must have committed.
  kUndo,     // Removes the attempt's intent. It must be unable to commit.
  kFence,    // Makes the attempt unable to commit, unless it has committed.
  kCollect,  // Removes the attempt's decision. None of its intents may be left.
};

// One try at committing a transaction.
struct Attempt {
  Intent terms;  // What all its intents say.
  Buffer anchor_owner;
  std::string decided_keys;  // The keys besides the anchor that it changes.
  bool spends_request_id = false;
  const Standing* standing = nullptr;  // Its owner's, while it is under way.
};

// What a step read, or left in its key. The step's latest plan sets it, so it survives an unknown outcome.
struct StepOutcome {
  KeyContents contents;  // Without the value, if the step wrote it.
  Buffer owner;
  tessera_version version{};
  int64_t counter = 0;
  bool found = false;  // False if a get, delete or expire met no value.
};

// What a look at an attempt's anchor shows. An attempt never returns to an earlier one of these.
enum class Fate : uint8_t {
  kOpen,      // It has not taken effect, and may still commit.
  kChecking,  // It may still commit, and would then have taken effect already.
  kCommitted,
  kGone,  // It can no longer commit. Either it never did, or its decision has been collected.
};

// `version` is the anchor's, as users see it.
Fate fate_of(const Intent& terms, const Guard& anchor, Word version);

// These statuses never reach a user. They are the three highest that a tessera_status can hold.
constexpr auto kMetIntent = static_cast<tessera_status>(15);  // Another transaction has the key.
constexpr auto kAborted = static_cast<tessera_status>(14);    // The attempt's fate is kGone.
constexpr auto kCrowded = static_cast<tessera_status>(13);    // The anchor has no room for another decision.

constexpr Word word_of(tessera_version version) { return {version.slot, version.number}; }
constexpr tessera_version version_from(Word word) { return {word.low, word.high}; }

// Set in the second half of every transaction's id. It lets a writer guess where a version came from.
constexpr uint64_t kTransactionBit = uint64_t{1} << 63;

}  // namespace tessera
