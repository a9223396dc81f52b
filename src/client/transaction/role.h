// The single-key requests of which a transaction is made, as the engine and the planner see them.
#pragma once

#include "client/job.h"
#include "format/guard.h"

namespace tessera {

enum class Role : uint8_t {
  // These carry one of the transaction's steps, and are refused if its condition is false.
  kLock,     // Writes an intent that changes nothing, and reads the key.
  kIntent,   // Writes an intent with the step's change.
  kRewrite,  // Turns the attempt's lock into such an intent.
  kCommit,   // Makes the step's change on the anchor, and stores the decision.
  kAlone,    // Is the whole of a transaction with one step.
  // These may be sent any number of times.
  kDecline,  // Bars the request id, unless it has been spent.
  kFinish,   // Replaces the attempt's intent with its new value. The attempt must have committed.
  kUndo,     // Removes the attempt's intent. It must be unable to commit.
  kFence,    // Makes the attempt unable to commit, unless it has committed.
  kCollect,  // Removes the attempt's decision. None of its intents may be left.
  // Looks for the request id. Like any write, it also settles an abandoned record and deletes an expired
  // value.
  kLook,
  kGiveUp,  // The attempt's fate is lost, so a later write of the same plan may replace its intent.
};

constexpr bool carries_step(Role role) { return role <= Role::kAlone; }
constexpr bool is_commit(Role role) { return role == Role::kCommit || role == Role::kAlone; }

// These statuses never reach a user. They are the highest that a tessera_status can hold.
constexpr auto kMetIntent = static_cast<tessera_status>(15);  // Another transaction has the key.
constexpr auto kAborted = static_cast<tessera_status>(14);    // The attempt can no longer commit.
constexpr auto kCrowded = static_cast<tessera_status>(13);    // The key's decisions leave too little room.

constexpr Cause kLateCommit{kAborted, "too much of a new life had gone before the commit"};
constexpr Cause kSlowCommit{kAborted, "gets may have stopped waiting for the commit"};
constexpr Cause kFateLost{TESSERA_LOST,
                          "a transaction on the key was lost with another of its keys; restore the key, put "
                          "it or delete it"};

// Each client rounds its own clock, and takes that as exact if it fits the servers' readings. So another's
// may be this far past the latest time that this one knows.
constexpr int64_t kClockRoundingMs = 3;

// The latest time by which another client may have expired a key that this one has read. The horizon shows
// that, except for the writes of release 0.4.0, which do not raise it.
inline int64_t rivals_time_ms(ClusterTime now, int64_t horizon_ms) {
  return std::max(now.latest_ms + kClockRoundingMs, horizon_ms);
}

// Says whether an older request waits for a key. See wait_list.h.
class Precedence {
 public:
  virtual bool is_behind(KeyHash key) const = 0;

 protected:
  ~Precedence() = default;
};

// One try at committing a transaction.
struct Attempt {
  Intent terms;              // What all its intents say.
  std::string decided_keys;  // The keys besides the anchor that it changes.
  int64_t decided_ms = 0;
  int64_t lives_from_ms = 0;  // Every life and term that its steps begin counts from this time.
  int64_t commit_by_ms = 0;   // If it is set, too much of one of them has gone by then.
  // The last loss that the cluster had accepted, by its anchor's view, before it wrote any intent.
  uint64_t cluster_losses = 0;
  bool writes = false;        // Otherwise its commit spends no request id.
  bool awaits_fate = false;   // See kAwaitsItsFate.
  bool only_deletes = false;  // Then a full cluster takes it.
  bool is_brief = false;      // See brief.h.
  const Precedence* precedence = nullptr;
};

// What a step read, or left in its key.
struct StepOutcome {
  KeyContents contents;  // Without the value, if the step wrote it.
  Buffer owner;
  tessera_version version{};
  int64_t counter = 0;
  bool found = false;          // False if a get, delete or expire met no value.
  int64_t holds_until_ms = 0;  // When the value or mark expires on which it rests, or 0 for never.
};

// What a plan tells a write that has a role.
struct Finding {
  std::optional<StepOutcome> step;  // Empty if the plan did not get so far, or found it done already.
  // What a fence found, without regard to losses. A look sets kChecking if it must be made again, once the
  // key's intent has gone.
  Fate fate = Fate::kGone;
  bool met_own_intent = false;  // Of a finish or an undo.
  bool met_decline = false;     // Of the step's request id.
  bool met_leftovers = false;   // A commit has found decisions that are due to be swept.
};

// Wakes whoever waits for some requests, when the last has ended.
struct Countdown {
  size_t left = 0;
  Signal zero;
};

// A request that the client makes for a transaction.
struct Errand {
  Countdown* countdown = nullptr;
  Cause cause;

  void end(Cause its_cause) {
    cause = its_cause;
    if (--countdown->left == 0) countdown->zero.notify();
  }
};

class Hoard;

// A get that shows the record as it is stored. An absent key has TESSERA_OK too.
struct Sight : Errand {
  std::optional<Fetched> found;  // It may be a ghost. An expired value is left out, unless it is pending.
  tessera_version version{};     // As users see it, if the record has a value or a mark.
  // If two sights of a key have the same one, nobody wrote the key between them.
  tessera_version stamp{};
  bool is_claimed = false;  // A writer may have logged a successor of `found`.
  Hoard* hoard = nullptr;   // It must have room for the record.
  // If the key is still at this version, the get may say only that, as one with `if_changed` does.
  const tessera_version* known = nullptr;
  bool is_unchanged = false;
};

// What a Submission has if it is one of a transaction's writes. Its `op` is then TESSERA_TRANSACTION.
struct Part : Errand {
  Role role = Role::kLook;
  tessera_op step_op = TESSERA_GET;
  const Attempt* attempt = nullptr;
  Finding finding;
  bool repeated = false;
  bool outlasted_id = false;
};

constexpr Word word_of(tessera_version version) { return {version.slot, version.number}; }
constexpr tessera_version version_from(Word word) { return {word.low, word.high}; }

}  // namespace tessera
