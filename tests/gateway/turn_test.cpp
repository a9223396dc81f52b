// Whom a write waits for. Nothing here has a second thread, or depends on how fast it runs.
#include "gateway/execute/turn.h"
#include "gateway/execute/courier.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "gateway/connection.h"

namespace tessera::gateway {
namespace {

class Turns : public testing::Test {
 protected:
  // Whether a write may pass one of its key that is under way on an open connection, and came that much
  // earlier.
  bool passes_a_write_from(Duration ago) {
    const UnsettledKeys::Keys keys{UnsettledKeys::key_of("counter")};
    std::optional<UnsettledKeys::Hold> hold;
    Turn(backend, shared, 1).doubt(hold, Time(), Doubt::kSlow, [&] { return UnsettledKeys::Keys(keys); });
    return shared.unsettled.admit(keys, {.connection = 2, .turn = Time() + ago, .writes = true});
  }

  net::Loop loop;
  Shared shared{Settings()};
  std::vector<Courier*> couriers;
  Courier courier{loop, couriers, shared.memory};
  Backend backend{loop, Client(), courier};
};

TEST_F(Turns, OrdinaryWritesOverASlowLinkDoNotWaitForEachOther) {
  for (int i = 0; i < 3; ++i) backend.note_probe(30ms);
  EXPECT_TRUE(passes_a_write_from(500ms));
  EXPECT_FALSE(passes_a_write_from(1s));
}

TEST_F(Turns, LoadLetsNoWritePassASlowOne) {
  for (const Duration took : {1ms, 1ms, 1ms, 30ms, 30ms, 30ms}) backend.note_probe(took);
  EXPECT_TRUE(passes_a_write_from(Turn::kPatience));
  EXPECT_FALSE(passes_a_write_from(kShortestTimeout));
}

TEST_F(Turns, NoWriteWaitsForTheCloseOfAConnectionThatHasEnded) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  shared.closes.watch(ends[0], 1, CloseWatch::Sign::kEndOfStream);
  Interpreter interpreter{shared.memory};
  const Time caught_up_at;
  Turn later(backend, shared, 2);
  {
    const Connection unread(loop, net::Descriptor(ends[0]), backend, interpreter, shared, 1, caught_up_at,
                            {});
    ::close(ends[1]);
    later.note_arrival();
    ASSERT_FALSE(later.take());
  }
  EXPECT_TRUE(later.take());
}

}  // namespace
}  // namespace tessera::gateway
