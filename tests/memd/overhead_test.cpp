// What a server takes beside its region.
#include <gtest/gtest.h>

#include <deque>
#include <sstream>

#include "memd/memory.h"
#include "memd/running_server.h"
#include "net/service.h"

namespace tessera::memserver {
namespace {

uint64_t anonymous_bytes(const RunningServer& server) {
  const std::string status =
      support::read_file("/proc/" + std::to_string(server.process().pid()) + "/status");
  constexpr std::string_view kField = "RssAnon:";
  return std::stoull(status.substr(status.find(kField) + kField.size())) * kKiB;
}

// What the kernel keeps of the replies on all its connections.
uint64_t socket_bytes(const RunningServer& server) {
  const auto hex = [](const std::string& digits) { return std::stoull(digits, nullptr, 16); };
  const uint64_t port = std::stoull(server.address().substr(server.address().rfind(':') + 1));
  std::istringstream table(support::read_file("/proc/net/tcp"));
  uint64_t bytes = 0;
  std::string line;
  for (std::getline(table, line); std::getline(table, line);) {
    std::array<std::string, 5> fields;  // The number, both ends, the state and the queues.
    std::istringstream(line) >> fields[0] >> fields[1] >> fields[2] >> fields[3] >> fields[4];
    if (hex(fields[1].substr(fields[1].find(':') + 1)) == port) bytes += hex(fields[4]);
  }
  return bytes;
}

// A cgroup also counts the program's code, and what the kernel keeps for its sockets.
TEST(Overhead, LeavesHalfForTheKernelWithAFleetConnected) {
  if (__has_feature(address_sanitizer) + __has_feature(thread_sanitizer) != 0)
    GTEST_SKIP() << "a sanitizer takes memory of its own";
  net::allow_many_connections();

  const RunningServer server;
  net::Loop loop;
  Secret secret(RunningServer::kSecret);
  secret.encryption = Encryption::kAlways;
  std::deque<Caller> fleet;
  const std::string value(4 * kKiB, 'v');
  while (fleet.size() < 1800) {
    Caller& caller = fleet.emplace_back(loop, server.address(), secret);
    ASSERT_TRUE(caller.write(0, value) && caller.read(0, value.size()) == value);
  }

  const uint64_t taken = anonymous_bytes(server);
  std::cout << "It takes " << taken / kKiB << " KiB\n";
  EXPECT_LT(taken, memd::overhead_of(32 * kMiB) / 2);
}

TEST(Overhead, HoldsWhileManyPeersLeaveTheirRepliesUnread) {
  if (__has_feature(address_sanitizer) + __has_feature(thread_sanitizer) != 0)
    GTEST_SKIP() << "a sanitizer takes memory of its own";
  const RunningServer server({"--threads", "4"});
  net::Loop loop;
  Secret secret(RunningServer::kSecret);
  secret.encryption = Encryption::kAlways;
  std::deque<Caller> fleet;
  while (fleet.size() < 200) ASSERT_TRUE(fleet.emplace_back(loop, server.address(), secret).ping());
  std::string unread(6 * kMiB, '\0');
  std::deque<Round> rounds;
  for (Caller& caller : fleet) rounds.emplace_back().read(caller.link(), RegionOffset{0}, unread);
  loop.run_timers();

  net::Loop own;
  Caller reader(own, server.address(), secret);
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(reader.read(0, kMiB)) << "one that reads is served";
    ASSERT_LT(anonymous_bytes(server) + socket_bytes(server), memd::overhead_of(32 * kMiB));
  }
  while (std::ranges::any_of(rounds, &Round::pending)) loop.turn();
  for (Caller& caller : fleet) EXPECT_TRUE(caller.ping());
}

}  // namespace
}  // namespace tessera::memserver
