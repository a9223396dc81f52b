#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include <csignal>

#include "net/address.h"
#include "net/guest.h"
#include "net/stop_signals.h"

namespace tessera::net {
namespace {

bool is_blocked(int number) {
  sigset_t mask;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  return sigismember(&mask, number) == 1;
}

TEST(GuestThread, TakesOnlyItsOwnFaultsAndLeavesItsStarterAsItWas) {
  start_guest_thread("test", [] {
    for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGPIPE, SIGCHLD, SIGRTMIN})
      EXPECT_TRUE(is_blocked(number)) << number;
    EXPECT_FALSE(is_blocked(SIGSEGV));
  }).join();
  EXPECT_FALSE(is_blocked(SIGTERM));
}

TEST(GuestThread, TakesTheSignalsOfARuntimeButNoneThatItsHostAwaits) {
  const auto host = [] {
    const std::array of_runtimes = {SIGPWR, SIGXCPU, SIGUSR2, SIGURG, SIGRTMIN + 1, SIGRTMAX};
    for (const int number : of_runtimes) std::signal(number, [](int) {});
    for (const int number : {SIGTERM, SIGUSR1}) std::signal(number, [](int) {});
    sigset_t awaited;
    sigemptyset(&awaited);
    sigaddset(&awaited, SIGUSR1);
    ::pthread_sigmask(SIG_BLOCK, &awaited, nullptr);
    bool is_right = false;
    start_guest_thread("test", [&] {
      is_right = std::ranges::none_of(of_runtimes, is_blocked) &&
                 std::ranges::all_of(std::array{SIGTERM, SIGUSR1, SIGRTMIN}, is_blocked);
    }).join();
    std::_Exit(is_right ? 0 : 1);
  };
  EXPECT_EXIT(host(), testing::ExitedWithCode(0), "");
}

TEST(StopSignals, RequestAStopOnceAndThenEndTheProcess) {
  const auto program = [] {
    pollfd bell{.fd = catch_stop_signals(), .events = POLLIN};
    if (stop_requested() || ::poll(&bell, 1, 0) != 0) return;
    std::raise(SIGTERM);
    if (!stop_requested() || ::poll(&bell, 1, 0) != 1) return;
    std::fputs("survived the first", stderr);
    std::raise(SIGTERM);
  };
  EXPECT_EXIT(program(), testing::KilledBySignal(SIGTERM), "survived the first");
}

TEST(Address, HasOneSpelling) {
  for (const char* good : {"a:0", "10.0.0.1:65535", "[::1]:7400", "[fe80::1%eth0]:1"})
    EXPECT_EQ(parse_address(good).value_or(Address{}).text(), good);
  EXPECT_EQ(parse_address("[::1]:7400").value_or(Address{}).host, "::1");
  for (const char* bad : {"", "a", ":1", "a:", "a:01", "a:+1", "a:65536", "a b:1", "::1:1", "[a]:1", "[]:1"})
    EXPECT_FALSE(parse_address(bad)) << bad;
}

}  // namespace
}  // namespace tessera::net
