// What clients sent and got back. It takes the constants of the public header, and no code of the store.
#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tessera/tessera.h"

namespace tessera::checker {

// On one clock for the whole history, in any unit. Operations whose times touch are concurrent.
using Time = int64_t;
constexpr Time kNever = std::numeric_limits<Time>::max();

// Stands for a value's bytes. Checking is fastest when no two writes to a key have the same value.
struct Value {
  enum class Kind : uint8_t { kUnrecorded, kInteger, kDigest };

  static Value of(std::string_view bytes);
  static Value integer(int64_t number) { return {Kind::kInteger, number}; }

  bool recorded() const { return kind != Kind::kUnrecorded; }
  friend auto operator<=>(const Value&, const Value&) = default;

  Kind kind = Kind::kUnrecorded;
  int64_t bits = 0;
};

struct Version {
  bool none() const { return slot == 0 && number == 0; }
  friend auto operator<=>(const Version&, const Version&) = default;

  uint64_t slot = 0;
  uint64_t number = 0;
};

// A value, as a result or an update function was shown it. A scan shows no version.
struct Item {
  Value value;
  Version version;
  int64_t expires_at_ms = 0;
};

// One request on one key. Until `answer` is called it is in flight, which counts as unknown.
struct Operation {
  // `earliest_clock_ms` is at most what any wall clock of the cluster shows from now on. 0 claims nothing.
  // A `client` other than 0 also has the order of its overlapping writes to each key checked, and the
  // all-zero versions of its puts.
  static Operation sent(const tessera_request& request, uint64_t client, Time now,
                        int64_t earliest_clock_ms = 0);

  // Call it at each run of an update function, with the item before and after.
  void ran_update(const tessera_item& before, tessera_action chosen, const tessera_item& after);

  // `latest_clock_ms` is at least what any wall clock of the cluster has shown so far.
  void answer(const tessera_result& reply, Time now, int64_t latest_clock_ms);

  uint64_t client = 0;
  Time start = 0;
  Time end = kNever;
  int64_t clock_from_ms = 0;
  int64_t clock_to_ms = std::numeric_limits<int64_t>::max();

  tessera_op op = TESSERA_GET;
  tessera_condition condition = TESSERA_ALWAYS;
  tessera_expiry expiry = TESSERA_EXPIRY_DEFAULT;
  Version if_version;
  Value value;  // Of a put, or of the update function's last run.
  int64_t expiry_ms = 0;
  int64_t delta = 0;
  uint32_t timeout_ms = 0;
  uint64_t request_id = 0;  // A digest, or 0 for none.

  bool update_ran = false;
  bool shown_present = false;
  tessera_action action = TESSERA_KEEP;
  Item shown;  // It has no version if its own client's earlier write is still being applied.
  int64_t chosen_expiry_ms = 0;

  tessera_status status = TESSERA_UNKNOWN;
  bool repeated = false;
  Item result;  // Its value is that of a get, or the counter after an increment.
};

std::string describe(const Value& value);
std::string describe(const Version& version);
std::string describe(const Operation& operation);

// Each key's operations. One client's must be in the order that it sent them.
using History = std::map<std::string, std::vector<Operation>, std::less<>>;

// Gathers the pages of one scan. To the checker it is a read of each key, at some time during the scan:
// a key that was present throughout must appear, and a key that appears must have been present.
class Scan {
 public:
  Scan(const tessera_request& first_page, uint64_t client, Time now, int64_t earliest_clock_ms = 0);

  void add_page(const tessera_result& page);

  // Call it after the last page. `keys` are those that the scan could have met. Any without its prefix are
  // skipped.
  History finish(const std::vector<std::string>& keys, Time now, int64_t latest_clock_ms) const;

 private:
  std::string prefix_;
  bool with_values_;
  Operation read_;
  std::multimap<std::string, Item> found_;
};

// Moves the operations of `more` into `history`.
void merge(History& history, History more);

// Allows for a history whose times came from clocks that differ by up to `skew`.
void widen(History& history, Time skew, int64_t skew_ms);

}  // namespace tessera::checker
