// Waiting for a cluster to do something, with progress on standard error.
#pragma once

#include <CLI/App.hpp>
#include <deque>

#include "cli/admin.h"

namespace tessera::cli {

// Works out the time left from successive looks at the bytes that are still to move.
class MoveMeter {
 public:
  void observe(Time when, uint64_t to_move_bytes);
  // Such as "1.2 GiB to move, about 40 s left".
  std::string text() const;

 private:
  std::deque<std::pair<Time, uint64_t>> samples_;
};

// Says what is still awaited, or nothing when all is done.
using Pending = std::function<std::optional<std::string>(const ClusterStatus&)>;

// Is done only when `pending` has stayed done through a new report on every shard. A report that was written
// before the keeper saw a change shows none of the work that follows from it.
Pending confirmed(Pending pending);

// Done when the cluster is serving and whole, every live server has joined, and nothing is moving.
std::optional<std::string> unsettled(const ClusterStatus& status);

class Waiting {
 public:
  void add_timeout_option(CLI::App& command);
  // Adds --timeout-s and --no-wait.
  void add_options(CLI::App& command);

  // Returns the first status with nothing pending, or nothing at once after --no-wait. Ends the command if
  // the timeout passes.
  std::optional<ClusterStatus> until(Admin& admin, const Pending& pending) const;

 private:
  uint32_t timeout_s_ = 0;
  bool no_wait_ = false;
};

}  // namespace tessera::cli
