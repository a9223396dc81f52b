// What the tests of the `tessera` program share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "support/local_cluster.h"

namespace tessera::cli {

using nlohmann::json;
using support::Arguments, support::LocalCluster, support::Ran;
using ::testing::HasSubstr;

// Matchers of a Ran.
MATCHER_P(prints, text, "") { return arg.code == 0 && arg.out == text; }
MATCHER_P2(ends_with, code, words, "") {
  return arg.code == code && (arg.out + arg.err).find(words) != std::string::npos;
}
MATCHER(succeeds, "") { return arg.code == 0; }

// Runs `tessera ARGUMENTS` with no cluster named.
Ran tessera(Arguments arguments, const std::string& input = "");

// The entry of `tessera status --json` for a server. Null if there is none.
json server_in(const json& status, const std::string& address);

// The body of a keeper's page, after its HTTP status.
std::string fetch(const std::string& address, const std::string& path);

// Keys that are written once, folded into stripes, and then left alone.
class RestingData {
 public:
  static constexpr int kKeys = 30'000;

  explicit RestingData(const LocalCluster& cluster);
  // Fails the test unless each key has its value.
  void verify() const;
  // How many keys read with each tessera_status. A wrong value fails the test.
  std::map<int, int> read() const;

 private:
  std::string config_;
};

// Overlapping runs of `tessera bench`, for as long as this exists. Any operation of theirs that fails, or
// any wrong answer, fails the test.
class Load {
 public:
  explicit Load(const LocalCluster& cluster);
  ~Load();

 private:
  void run(const LocalCluster& cluster, const std::string& seconds);

  std::atomic<bool> stopping_ = false;
  std::atomic<int> runs_ = 0;
  std::vector<std::thread> threads_;
};

// Looks at the status again and again for as long as this exists, and fails the test if `can_lose` is ever
// below `least`.
class ProtectionWatch {
 public:
  ProtectionWatch(const LocalCluster& cluster, int least);

 private:
  std::jthread thread_;
};

}  // namespace tessera::cli
