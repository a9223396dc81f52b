#include "gateway/guard/presence.h"

namespace tessera::gateway {
namespace {

// A proxy acknowledges a reply before it learns that its client has gone.
constexpr Duration kResetFollowsWithin = 100ms;

// A client that has timed out needs a moment to close its socket.
constexpr Duration kClosesWithin = 100ms;
constexpr Duration kSurelyClosesWithin = 1s;

}  // namespace

void Presence::note_reply(Time from, Time until, uint64_t behind_bytes) {
  const Time waited_since = std::max(began_at_, std::exchange(replied_at_, from));
  if (until < waited_since + kShortestTimeout) return;
  may_miss_until_ = until + kClosesWithin;
  if (!awaits_reading()) unread_since_ = until;
  if (!closed()) late_reply_behind_ = behind_bytes;
}

void Presence::note_arrival(Time at) {
  // A look before the read knows better, because the bytes may have lain in the socket.
  const bool dated = std::exchange(has_dated_unread_, false);
  if (under_way()) return;
  read_at_ = at;
  may_miss_until_ = {};
  if (!dated && !in_doubt_ && !closed()) begin(at);
}

void Presence::begin(Time at) {
  began_at_ = asked_at_ = at;
  seen_at_ = at + kShortestTimeout;
  probe_.reset();
}

void Presence::look(const ClientSocket::State& socket, const Input& input, Time now) {
  looked_at_ = now;
  // A close with a reply unread is a reset, so after any other close the client has all that it acknowledges.
  const uint64_t read = socket.closed ? socket.acknowledged_bytes : input.read_bytes;
  if (late_reply_behind_ && !socket.reset && read > *late_reply_behind_) late_reply_behind_.reset();
  ignores_replies_ =
      awaits_reading() && now >= unread_since_ + kSurelyClosesWithin && !input.owed && !socket.closed;
  // One that sends more after so long has not given up.
  if (ignores_replies_ && socket.unread_bytes > 0) {
    ignores_replies_ = false;
    late_reply_behind_.reset();
  }
  // The kernel gives only the age of the last bytes. If this thread was held up, others may be far older.
  const Duration unwatched = std::min(socket.since_sent, now - input.watched_until);
  const Duration lain = std::max(socket.since_received, unwatched >= kShortestTimeout ? unwatched : 0ns);
  if (!under_way() && !in_doubt_ && !closed() && socket.unread_bytes > 0 &&
      !std::exchange(has_dated_unread_, true))
    begin(now - lain);
  if (socket.closed) {
    if (!closed()) note_close(socket, input, lain, now);
  } else if (socket.backed_up || (socket.unread_bytes == 0 && now >= input.last_arrival + kShortestTimeout)) {
    return note_seen(now, now);
  } else if (!in_doubt_) {
    if (socket.unread_bytes + input.backlog < kSurelyFits) return note_seen(now, now);
    const Duration still = std::min({lain, socket.since_sent, now - trusted_at_});
    in_doubt_ = socket.unread_bytes >= kSurelyFits && still >= kShortestTimeout;
    if (in_doubt_) probe_.reset();
  }
  follow_probe(socket, now);
}

void Presence::note_close(const ClientSocket::State& socket, const Input& input, Duration lain, Time now) {
  closed_at_ = now - socket.since_closed;
  probe_.reset();
  const bool unread = socket.unread_bytes > 0;
  // A client may time out while it is still sending, so its last bytes count only if nothing has begun.
  const Duration asked =
      under_way() ? std::max(now - asked_at_, socket.since_received) : socket.since_received;
  const bool waited = std::min(asked, socket.since_sent) - socket.since_closed >= kShortestTimeout;
  timed_out_ = in_doubt_ || ((input.owed || unread) && waited) || (input.owed && input.waiting && !unread);
  in_doubt_ = !under_way() && unread && lain - socket.since_closed >= kShortestTimeout;
  // A close with a reply unread is a reset, and one before the reply leaves it unacknowledged.
  const bool missed = socket.reset || socket.acknowledged_bytes < socket.transmitted_bytes;
  const bool late =
      under_way() ? *closed_at_ >= began_at_ + kShortestTimeout : missed && may_miss_until_ != Time();
  seen_at_ = timed_out_ || in_doubt_ || late ? std::min(seen_at_, *closed_at_) : Time::max();
}

void Presence::follow_probe(const ClientSocket::State& socket, Time now) {
  if (socket.reset) return;
  if (socket.finished && probe_) return note_seen(now, now);
  if (probe_ && probe_->acknowledged_at && now >= *probe_->acknowledged_at + kResetFollowsWithin)
    note_seen(probe_->at, now);
  if (!probe_ || probe_->behind_bytes == socket.transmitted_bytes) {
    probe_ = {now, socket.transmitted_bytes};
  } else if (!probe_->acknowledged_at && socket.acknowledged_bytes > probe_->behind_bytes) {
    probe_->acknowledged_at = now;
  }
}

// One that is there after its close has closed only its sending side.
void Presence::note_seen(Time at, Time now) {
  seen_at_ = closed() ? Time::max() : std::max(seen_at_, at);
  if (std::exchange(in_doubt_, false)) trusted_at_ = now;
  probe_.reset();
}

}  // namespace tessera::gateway
