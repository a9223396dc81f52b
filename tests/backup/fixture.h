// What the tests of backups on real clusters share.
#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "backup/folder.h"
#include "backup/writer.h"
#include "support/local_cluster.h"
#include "tessera/tessera.hpp"

namespace tessera::backup {

using support::LocalCluster;
using support::Ran;

// Each key's value and expiry time.
using Contents = std::map<std::string, std::pair<std::string, int64_t>>;

MATCHER_P(exits_with, code, "") { return arg.code == code; }

int64_t unix_ms();
Contents sample(int keys, size_t value_bytes);
void load(const LocalCluster& cluster, const Contents& contents);
Contents contents_of(const LocalCluster& cluster);
Contents contents_of(Image& image);
std::set<std::string> keys_that_differ(const Contents& one, const Contents& other);
void write_backup(const std::string& path, const Contents& contents);

// Runners that each go round their own keys, and write the number of the lap to one after another. On every
// third lap they delete the odd keys. A runner never begins a write before its last one has ended, so the
// keys of one instant show some lap up to a place, and the lap before from there on.
class Relay {
 public:
  static constexpr int kRunners = 4;
  static constexpr int kKeys = 32;
  using Laps = std::array<int64_t, kRunners>;  // How many writes each has made.

  // Returns when each has run a lap.
  explicit Relay(const LocalCluster& cluster);

  Laps acknowledged() const;
  // Returns how many writes of each runner the contents hold.
  static Laps expect_an_instant(const Contents& contents, const Laps& at_least = {});

 private:
  std::array<std::atomic<int64_t>, kRunners> acknowledged_{};
  std::vector<std::jthread> runners_;
};

}  // namespace tessera::backup
