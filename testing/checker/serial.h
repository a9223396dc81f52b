// Decides whether a history of transactions on a few keys is strictly serializable: whether they can be put
// in one order, consistent with their times, in which each reads what the ones before it wrote.
//
// A get, put or delete of one key is a transaction with one access. Every key starts absent. No two
// transactions may write the same value to a key, unless they have the same request id, so that a condition
// on a version can be stated as one on a value.
//
// A value may vanish once some clock has reached its expiry. A transaction that finds it gone must not find
// another that expires earlier, by more than the clocks differ.
#pragma once

#include <iosfwd>

#include "checker/checker.h"

namespace tessera::checker {

// Stands for a value's bytes.
using ValueId = uint64_t;
constexpr ValueId kNoValue = 0;
constexpr ValueId kNeverWritten = ~ValueId{1};

// A value that expires vanishes for good. `number` is above 0.
constexpr ValueId value_id(uint64_t number, bool expires) { return (2 * number) + (expires ? 1 : 0); }
constexpr bool expires(ValueId value) { return value % 2 == 1; }

constexpr uint32_t kMostRequestIds = 64;

struct Access {
  enum class Test : uint8_t { kNone, kEquals, kDiffers };

  uint32_t key = 0;  // Small, because the keys are numbered from 0.
  Test test = Test::kNone;
  ValueId tested = kNoValue;
  std::optional<ValueId> writes;
  int64_t expires_at_ms = 0;  // Of that value. If it expires and this is 0, it may do so at any time.

  // The access that shows its test to have been false.
  Access refuted() const { return {key, test == Test::kEquals ? Test::kDiffers : Test::kEquals, tested}; }
};

// What the cluster's clocks may show at one instant.
struct Clocks {
  int64_t earliest_ms = 0;
  int64_t latest_ms = std::numeric_limits<int64_t>::max();
};

struct Transaction {
  enum class End : uint8_t {
    kUnknown,   // It takes effect at most once, at any time after its start.
    kDone,      // It took effect between its start and its end. A refusal is one that only reads.
    kRepeated,  // Its request id had been spent by its end, by another sending.
    kFailed,    // It is never seen.
  };

  bool writes() const;

  Time start = 0;
  Time end = kNever;
  End outcome = End::kUnknown;
  uint32_t request_id = 0;  // Up to kMostRequestIds, or 0 for none. Only a write spends it.
  std::vector<Access> accesses;
  Clocks clocks;  // At its end.
};

// Returns why the history is not strictly serializable, or why that could not be decided. The time that this
// takes is exponential in the number of writes that are concurrent or unknown.
std::optional<Violation> check_serial(std::vector<Transaction> history, uint64_t most_steps = 3'000'000);

std::string describe(const Transaction& transaction);

// As one line of numbers, without its end.
std::string encode(const Transaction& transaction);
Transaction decode_transaction(std::istream& line);

}  // namespace tessera::checker
