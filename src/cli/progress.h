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

// Done when the cluster is serving and whole, every live server has joined, and nothing is moving.
std::optional<std::string> unsettled(const ClusterStatus& status);

// Whether it serves, or would after a restore.
inline bool is_laid_out(const ClusterStatus& status) {
  return status.serving ||
         (status.spec.starts_lost != 0 && std::ranges::all_of(status.shards, &ShardStatus::serving));
}

// How long a command waits, by default, for a change that moves no data.
constexpr Duration kBriefWait = 30s;

class Waiting {
 public:
  void add_timeout_option(CLI::App& command);
  // Adds --timeout-s and --no-wait.
  void add_options(CLI::App& command);

  bool waits() const { return !no_wait_; }
  // What the options ask for. `usual_limit` applies if they name none.
  Patience patience(Duration usual_limit = 0s) const;
  // Returns the first status with nothing pending, or nothing at once after --no-wait. Ends the command if
  // the timeout passes.
  std::optional<ClusterStatus> until(Admin& admin, const Pending& pending, Duration usual_limit = 0s) const;

 private:
  std::optional<uint32_t> timeout_s_;
  bool no_wait_ = false;
};

}  // namespace tessera::cli
