// The moments that a test of real sockets cannot aim at.
#include "gateway/presence.h"

#include <gtest/gtest.h>

namespace tessera::gateway {
namespace {

constexpr Time kStart = Time() + 1h;

TEST(Presence, AClientThatClosesWithALateReplyUnreadMayHaveTimedOut) {
  for (const bool unread : {false, true}) {
    Presence presence;
    presence.note_arrival(kStart);
    presence.note_command();
    presence.end_pipeline(kStart + 500ms);
    EXPECT_TRUE(presence.may_miss_reply(kStart + 505ms));
    presence.look({.closed = true, .reset = unread, .transmitted_bytes = 4, .acknowledged_bytes = 4},
                  {.last_arrival = kStart, .watched_until = kStart + 500ms}, kStart + 510ms);
    EXPECT_EQ(presence.closed_late(), unread);
  }
}

// A sender fills what is left of a full window some 200 ms later.
TEST(Presence, BytesThatCameWhileTheThreadWasHeldUpAreOldHoweverNewTheLastOnesAre) {
  for (const Duration held_up : {10ms, 300ms}) {
    Presence presence;
    presence.look({.unread_bytes = 100'000, .since_received = 5ms, .since_sent = 1s},
                  {.watched_until = kStart - held_up}, kStart);
    EXPECT_EQ(presence.in_doubt(), held_up == 300ms);
  }
}

TEST(Presence, AnAcknowledgementEndsADoubtOnlyOnceNoResetHasFollowed) {
  Presence presence;
  ClientSocket::State socket{.unread_bytes = 100'000, .since_received = 1s, .since_sent = 1s};
  presence.look(socket, {}, kStart);
  socket.transmitted_bytes = socket.acknowledged_bytes = 4;
  presence.look(socket, {}, kStart + 10ms);
  presence.look(socket, {}, kStart + 50ms);
  EXPECT_TRUE(presence.in_doubt());
  presence.look(socket, {}, kStart + 110ms);
  EXPECT_FALSE(presence.in_doubt());
  EXPECT_EQ(presence.seen_at(), kStart);
}

}  // namespace
}  // namespace tessera::gateway
