#include "net/tls.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "base/random.h"

namespace tessera::net {
namespace {

constexpr Bytes kKey = "thirty-two bytes of a shared key";

// One end of a pair, whose transport moves a random number of bytes in each call.
struct End final : Transport {
  End(Side side, Bytes key, uint64_t seed, uint64_t records_per_key = Tls::kRecordsPerKey)
      : random(seed), tls(*this, side, key, records_per_key) {}

  size_t any_size() { return random.below(size_t{1} << random.below(19)); }

  Transfer write(Bytes bytes) override {
    const Bytes taken = bytes.substr(0, any_size());
    peer->inbound += taken;
    transmitted += taken;
    return {.bytes = taken.size()};
  }

  Transfer read(MutableBytes into) override {
    const size_t count = inbound.copy(into.data(), std::min(into.size(), any_size()));
    inbound.erase(0, count);
    return {.bytes = count};
  }

  // Does what an event loop would: it calls only when the stream has said that there is a reason to.
  void step() {
    if (tls.has_unsent()) tls.flush();
    std::vector<Bytes> pieces;
    for (Bytes rest = unsent; !rest.empty() && pieces.size() < 20; rest.remove_prefix(pieces.back().size()))
      pieces.push_back(rest.substr(0, any_size()));
    if (!pieces.empty()) unsent.remove_prefix(tls.send(pieces).bytes);
    if (inbound.empty() && !tls.has_unread()) return;
    std::string buffer(1 + any_size(), '\0');
    const Transfer got = tls.receive(buffer);
    received.append(buffer, 0, got.bytes);
    error = got.error;
  }

  Random random;
  End* peer = nullptr;
  std::string inbound;
  std::string transmitted;
  Bytes unsent;
  std::string received;
  StreamError error = StreamError::kNone;
  Tls tls;
};

void run(End& caller, End& callee, const std::function<bool()>& done) {
  caller.peer = &callee;
  callee.peer = &caller;
  for (int steps = 0; !done(); ++steps) {
    ASSERT_LT(steps, 100'000);
    caller.step();
    callee.step();
  }
}

std::string text_of(size_t bytes) {
  std::string text;
  for (int i = 0; text.size() < bytes; ++i) text += "gold " + std::to_string(i);
  return text;
}

TEST(Tls, CarriesBytesBothWaysHoweverTheyAreSplitAndThroughChangesOfKey) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const std::string text = text_of(50'000 * seed);
    End caller(Side::kCaller, kKey, seed, 7);
    End callee(Side::kCallee, kKey, ~seed, 5);
    caller.unsent = callee.unsent = text;
    run(caller, callee, [&] { return caller.received.size() + callee.received.size() == 2 * text.size(); });
    ASSERT_TRUE(caller.received == text && callee.received == text) << seed;
    EXPECT_EQ((caller.transmitted + callee.transmitted).find("gold 1"), std::string::npos);
  }
}

TEST(Tls, GivesNothingToAPeerWithAnotherKey) {
  End caller(Side::kCaller, "thirty-two bytes of a wrong key!", 1);
  End callee(Side::kCallee, kKey, 2);
  caller.unsent = callee.unsent = "private";
  run(caller, callee, [&] { return callee.error == StreamError::kBroken; });
  EXPECT_EQ(caller.unsent, "private");
  EXPECT_EQ(callee.unsent, "private");
  EXPECT_EQ(caller.received + callee.received, "");
}

TEST(Tls, BreaksAtOnceWhenItsPeerSpeaksSomethingElse) {
  End caller(Side::kCaller, kKey, 1);
  End callee(Side::kCallee, kKey, 2);
  callee.peer = &caller;
  callee.inbound = "plain words, and no handshake";
  while (!callee.inbound.empty() && callee.error == StreamError::kNone) callee.step();
  EXPECT_EQ(callee.error, StreamError::kBroken);
}

TEST(Tls, BreaksAtAChangedOrRepeatedRecordAndKeepsWhatCameBefore) {
  for (const bool repeat : {false, true}) {
    End caller(Side::kCaller, kKey, 1);
    End callee(Side::kCallee, kKey, 2);
    caller.unsent = "first";
    run(caller, callee, [&] { return callee.received == "first"; });
    ASSERT_EQ(callee.received, "first");
    caller.unsent = "second";
    while (!caller.unsent.empty() || caller.tls.has_unsent()) caller.step();
    if (repeat) callee.inbound += callee.inbound;
    if (!repeat) callee.inbound[8] ^= 1;
    run(caller, callee, [&] { return callee.error == StreamError::kBroken; });
    EXPECT_EQ(callee.received, repeat ? "firstsecond" : "first");
  }
}

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)  // Their own locks are inherited.
TEST(Tls, AForkedChildInheritsNoLockOfAnotherThreadsHandshake) {
  const std::jthread rival([](const std::stop_token& stop) {
    while (!stop.stop_requested()) const End caller(Side::kCaller, kKey, 1);
  });
  for (int round = 0; round < 500; ++round) {
    const pid_t child = ::fork();
    if (child == 0) {
      ::alarm(30);
      ::_exit(End(Side::kCaller, kKey, 2).tls.has_unsent() ? 0 : 1);
    }
    int status = -1;
    ::waitpid(child, &status, 0);
    ASSERT_EQ(status, 0) << "in round " << round;
  }
}

// The handler runs after the library's, and waits for a thread that needs OpenSSL.
std::atomic<bool> handler_waits = false;
[[gnu::constructor(101)]] void register_early() {
  ::pthread_atfork(
      [] {
        if (handler_waits) std::thread([] { const End caller(Side::kCaller, kKey, 1); }).join();
      },
      nullptr, nullptr);
}

TEST(Tls, AHostsForkHandlerMayWaitForAThreadThatShakesHands) {
  handler_waits = true;
  const pid_t child = ::fork();
  if (child == 0) ::_exit(End(Side::kCaller, kKey, 2).tls.has_unsent() ? 0 : 1);
  handler_waits = false;
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}
#endif

}  // namespace
}  // namespace tessera::net
