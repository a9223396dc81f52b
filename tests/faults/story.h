// The setting of a fault test: a cluster of real processes, keys that were written beforehand, and clients
// that keep working on other keys. Everything that they send and get back is recorded.
#pragma once

#include <gmock/gmock.h>

#include "chaos/load.h"
#include "chaos/testbed.h"

namespace tessera::faults {

using chaos::Obstacle;
using chaos::Roles;
using chaos::Shape;
using chaos::Way;
using nlohmann::json;

constexpr uint32_t kClientRate = 1500;

class Story {
 public:
  explicit Story(const Shape& shape = {}, uint32_t stored_keys = 10'000);
  // Prints the keepers' logs if the test has failed.
  ~Story();

  // Runs `tessera ARGUMENTS`, and throws unless it succeeds. Returns its output.
  std::string tessera(const rig::Arguments& arguments) const;

  // Writes the stored keys, and waits until only stripes hold them.
  void store_in_stripes();
  // Stops folding, and writes the stored keys. Only the logs hold them.
  void store_in_logs();
  // For after the fault. Records still wait for an hour, unless their room is needed.
  void fold_logs_that_fill();
  void resume_folding();

  // Starts four clients, and lets them work for a moment.
  std::vector<pid_t> start_load();
  // Lets every client do a few hundred more operations.
  void work() const { load.advance(500); }

  // No process lives to see that another has died.
  void kill_together(const std::vector<std::string>& nodes) const;

  // Each of these reads every key again, and checks the whole record.
  void expect_stored_keys_intact();
  // Ends the load. No answer is wrong, no operation failed, and none waited 10 s.
  void expect_promises_kept();
  // For faults that may stall or fail operations: no answer is wrong, and every key can be read by now.
  void expect_nothing_lost();

  chaos::Testbed testbed;
  const rig::Cluster& cluster = testbed.cluster();
  chaos::Network& network = testbed.network();
  chaos::Load stored;
  chaos::Load load;

 private:
  std::vector<uint64_t> folded_bytes_;  // By each shard, when folding was stopped.
};

// Picks servers by role.
enum class Role : uint8_t { kHome, kStandby, kBlockHolder };
std::string name_of(Role role);
inline void PrintTo(Role role, std::ostream* out) { *out << name_of(role); }
// The `index`-th server in that role.
std::string server_in(const Roles& roles, Role role, size_t index = 0);

}  // namespace tessera::faults
