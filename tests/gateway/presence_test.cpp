// The moments that a test of real sockets cannot aim at.
#include "gateway/guard/presence.h"

#include <gtest/gtest.h>

namespace tessera::gateway {
namespace {

constexpr Time kStart = Time() + 1h;

TEST(Presence, AClientThatClosesWithALateReplyUnreadMayHaveTimedOut) {
  for (const bool unread : {false, true}) {
    Presence presence;
    presence.note_arrival(kStart);
    presence.note_command();
    presence.note_reply(kStart + 500ms, kStart + 500ms, 0);
    presence.end_pipeline();
    EXPECT_TRUE(presence.may_miss_reply(kStart + 505ms));
    presence.look({.closed = true, .reset = unread, .transmitted_bytes = 4, .acknowledged_bytes = 4},
                  {.last_arrival = kStart, .watched_until = kStart + 500ms}, kStart + 510ms);
    EXPECT_EQ(presence.closed_late(), unread);
  }
}

TEST(Presence, AThreadThatIsHeldUpAsItSendsMakesThatReplyAndTheNextLate) {
  Presence presence;
  presence.note_arrival(kStart);
  presence.note_command();
  presence.note_reply(kStart + 1ms, kStart + 500ms, 0);
  EXPECT_TRUE(presence.awaits_reading());
  presence.look({}, {.read_bytes = 4}, kStart + 500ms);
  EXPECT_FALSE(presence.awaits_reading());
  presence.note_reply(kStart + 501ms, kStart + 501ms, 4);
  EXPECT_TRUE(presence.awaits_reading());
}

TEST(Presence, BytesKeepTheAgeThatALookFoundWheneverTheyAreRead) {
  Presence presence;
  presence.look({.unread_bytes = 28, .since_sent = 1s}, {.watched_until = kStart - 300ms}, kStart);
  presence.look({.unread_bytes = 56, .since_sent = 1s}, {.watched_until = kStart}, kStart + 1ms);
  presence.note_arrival(kStart + 2ms);
  presence.note_command();
  presence.look({.closed = true, .since_sent = 1s}, {.owed = true, .watched_until = kStart}, kStart + 5ms);
  EXPECT_TRUE(presence.timed_out());
}

TEST(Presence, AClientThatLeavesALateReplyUnreadHoldsUpOthersOnlyBriefly) {
  Presence presence;
  presence.note_arrival(kStart);
  presence.note_command();
  presence.note_reply(kStart + 200ms, kStart + 200ms, 0);
  presence.end_pipeline();
  presence.look({}, {}, kStart + 1s);
  EXPECT_EQ(presence.seen_for_others(), kStart + 1s);
  presence.look({}, {}, kStart + 2s);
  EXPECT_EQ(presence.seen_for_others(), Time::max());
  Presence closing = presence;
  closing.look({.closed = true, .reset = true}, {}, kStart + 3s);
  EXPECT_TRUE(closing.closed_late());
  presence.look({.unread_bytes = 10}, {.watched_until = kStart + 3s}, kStart + 3s);
  EXPECT_FALSE(presence.under_way());
  EXPECT_EQ(presence.seen_for_others(), kStart + 3s + kShortestTimeout);
}

TEST(Presence, TimeSpentSendingIsNoWait) {
  for (const bool all_answered : {false, true}) {
    Presence presence;
    presence.note_arrival(kStart);
    presence.note_command();
    if (all_answered) presence.note_no_wait(kStart + 500ms);
    presence.look({.closed = true, .since_sent = 500ms}, {.owed = true, .watched_until = kStart + 500ms},
                  kStart + 501ms);
    EXPECT_EQ(presence.timed_out(), !all_answered);
  }
}

// Some clients always close with a reset.
TEST(Presence, AClientWhoseRepliesKeptComingHasMissedNone) {
  Presence presence;
  presence.note_arrival(kStart);
  presence.note_command();
  for (Duration after = 0ms; after <= 500ms; after += 50ms)
    presence.note_reply(kStart + after, kStart + after, 0);
  presence.end_pipeline();
  presence.look({.closed = true, .reset = true}, {.watched_until = kStart + 500ms}, kStart + 501ms);
  EXPECT_FALSE(presence.closed_late());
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

TEST(Presence, AClientThatClosedAtOnceIsNotDoubtedHoweverLateThatIsSeen) {
  for (const Duration since_closed : {995ms, 500ms}) {
    Presence presence;
    presence.look({.closed = true,
                   .unread_bytes = 10,
                   .since_received = since_closed,
                   .since_sent = 1s,
                   .since_closed = since_closed},
                  {}, kStart);
    EXPECT_EQ(presence.in_doubt(), since_closed == 500ms);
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
