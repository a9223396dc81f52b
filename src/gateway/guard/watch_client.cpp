// The guard's watch on its own client: whether that has timed out, and which replies it lacks.
#include "gateway/guard/guard.h"
#include "gateway/guard/intervals.h"

namespace tessera::gateway {
namespace {

constexpr unsigned kLongestStallSeconds = 60;

}  // namespace

Guard::Guard(Env& env, GuardMemory& memory, Guarded& connection, Timer& wake, const Time& caught_up_at,
             Duration timeout)
    : env_(env),
      memory_(memory),
      connection_(connection),
      wake_(wake),
      caught_up_at_(caught_up_at),
      timeout_(timeout),
      created_at_(env.now()),
      recheck_(env, [this] { wake_.soon(); }),
      follow_(env,
              [this] {
                look_if_due(now());
                wake_.soon();
              }),
      follow_uptake_(env,
                     [this] {
                       look_at_uptake_if_due(now());
                       wake_.soon();
                     }),
      resends_(memory.open_, memory.abandoned_, memory.doubtful_) {}

bool Guard::client_has_closed() const {
  const ClientSocket* socket = view().socket;
  return socket == nullptr || socket->state().closed;
}

void Guard::before_read(Time at) {
  presence_.awaits_reading() && !view().owes_client ? look_at_client(at) : look_if_due(at);
}

void Guard::note_input(Bytes received, Time read_at) {
  if (!presence_.under_way()) resends_.end_pipeline();
  resends_.note_input(received);
  const Guarded::View seen = view();
  if (presence_.under_way() && seen.starved && seen.answered && seen.flushed) presence_.note_no_wait(read_at);
  presence_.note_arrival(read_at);
}

void Guard::note_end_of_input() {
  if (!presence_.closed()) look_at_client(now());
}

Transfer Guard::send(Output& out, Time at) {
  look_if_due(at);
  if (resends_.has_unread()) look_at_uptake_if_due(at);
  const Guarded::View seen = view();
  const uint64_t before = seen.socket->sent_bytes();
  const Transfer sent = seen.socket->send(out, uptake_.stalled() && seen.answered && seen.starved);
  if (sent.bytes > 0) {
    const Time until = now();
    presence_.note_reply(at, until, before);
    uptake_.note_reply(until, seen.socket->sent_bytes());
  }
  if (out.empty())
    uptake_.note_answered(resends_.writes() - std::min<uint64_t>(seen.unanswered_writes, resends_.writes()));
  return sent;
}

void Guard::abandon(Time at) {
  connection_.on_abandoned();
  resends_.abandon(at);
}

void Guard::abandon_unread(Time at) {
  connection_.on_abandoned();
  resends_.abandon_unread(at);
}

void Guard::look_at_client(Time at) {
  const Guarded::View seen = view();
  // A socket that is new has not been watched, so the loop vouches for nothing about it.
  const Time watched_until = caught_up_at_ >= created_at_ ? caught_up_at_ : Time();
  const uint64_t read = presence_.awaits_reading() ? seen.socket->read_bytes() : 0;
  const ClientSocket::State state = seen.socket->state();
  refusing_ |= state.reset;
  if (state.reset) connection_.on_reset();
  if (state.closed && !presence_.closed()) end_uptake(state, at);
  presence_.look(
      state, {seen.owes_client, seen.client_waits, seen.input.size(), seen.last_arrival, watched_until, read},
      at);
  presence_.timed_out() ? abandon(at) : resends_.note_seen(presence_.seen_for_others());
}

// This thread may have been held up at any point, so it asks before each read, write and reply.
void Guard::look_if_due(Time at) {
  const bool followed = resends_.is_open() || presence_.in_doubt();
  if (presence_.needs_look(at, followed ? kLookInterval : kFollowInterval) && view().socket != nullptr)
    look_at_client(at);
}

// The socket is watched before it is asked, so either this finds a reset or the client's resend waits.
void Guard::look_at_uptake_if_due(Time at) {
  if (presence_.closed() || at < uptake_.next_look().value_or(Time::max())) return;
  ClientSocket* socket = view().socket;
  if (socket == nullptr) return;
  const std::optional<uint64_t> read = socket->locally_read_bytes();
  read ? uptake_.look(*read, at) : uptake_.look_from_afar(socket->acknowledged_bytes(), at);
  resends_.note_read(uptake_.read_writes());
  if (!uptake_.stalled()) {
    watched_.reset();
  } else if (!watched_) {
    watched_.emplace(memory_.stalled_, socket->descriptor());
  }
  if (!uptake_.withholds()) socket->release();
  if ((!read || uptake_.stalled()) && socket->is_reset()) look_at_client(at);
}

void Guard::end_uptake(const ClientSocket::State& closed, Time at) {
  ClientSocket& socket = *view().socket;
  // Replies are also dropped by a client whose buffer is full, as one's is that reads after it has sent all.
  const bool lost = closed.losing && socket.sent_bytes() - closed.acknowledged_bytes < kSurelyFits;
  if (lost) {
    uptake_.look_from_afar(closed.acknowledged_bytes, at);
    resends_.note_read(uptake_.read_writes());
    abandon_unread(at);
  }
  socket.release();
  if (!lost && uptake_.stalled()) stalled_end_ = StalledEnd{at, socket.sent_bytes()};
  uptake_.note_close();
  stalled_end_ ? judge_stall(at) : watched_.reset();
}

// A stalled client that closes in order has read its replies, or is still there to read them. One that leaves
// them unread sends a reset, which comes just behind the end if it shuts its socket down first, as Java does.
// A reset that a later reply may have drawn says nothing about the earlier ones. Once both sides have ended,
// no reset shows, and the watch would take the socket for one that had been reset.
void Guard::judge_stall(Time at) {
  if (!stalled_end_) return;
  const Guarded::View seen = view();
  if (seen.socket->sent_bytes() == stalled_end_->sent_bytes) {
    if (seen.socket->is_reset()) {
      abandon_unread(at);
    } else if (!seen.has_ended_sending && at < stalled_end_->at + kShortestTimeout) {
      return recheck_.after(kLookInterval);
    }
  }
  stalled_end_.reset();
  watched_.reset();
}

void Guard::before_turn() {
  if (stalled_end_) judge_stall(now());
  if (ClientSocket* socket = view().socket; socket != nullptr && !uptake_.withholds()) socket->release();
}

// Other connections may be waiting to hear of this client.
void Guard::after_turn() {
  const Guarded::View seen = view();
  const bool may_miss = !seen.quitting && resends_.is_announced() && presence_.may_miss_reply(now());
  if (!seen.owes_client && (!presence_.in_doubt() || presence_.closed())) {
    presence_.end_pipeline();
    if (!awaits_reset()) {
      if (presence_.closed_late()) abandon(now());
      if (!may_miss && !presence_.under_way()) resends_.end_pipeline();
    }
  } else if (seen.flushed && !may_miss && !presence_.in_doubt() && !presence_.closed_late()) {
    resends_.note_received(seen.unanswered_writes);
  }
  if (seen.socket == nullptr) return;
  if (!follow_.armed() &&
      (resends_.is_announced() || presence_.in_doubt() || presence_.awaits_reading() || !seen.reading))
    follow_.after(kFollowInterval);
  if (presence_.closed() || !(resends_.has_unread() || uptake_.stalled())) return;
  const std::optional<Time> at = uptake_.next_idle_look();
  if (at && (!follow_uptake_.armed() || *at < follow_uptake_at_)) follow_uptake_.at(follow_uptake_at_ = *at);
}

bool Guard::delays_close() const {
  const ClientSocket* socket = view().socket;
  return socket != nullptr && (socket->withholds() || stalled_end_);
}

bool Guard::awaits_reset() const {
  if (!presence_.closed_late() || !resends_.is_open()) return false;
  const Guarded::View seen = view();
  return seen.socket != nullptr && seen.input.empty() && presence_.is_probing(seen.socket->sent_bytes()) &&
         now() < seen.last_sent + kLongestDrain;
}

void Guard::note_hang_up() {
  if (const ClientSocket* socket = view().socket; socket != nullptr && !presence_.closed()) {
    if (const ClientSocket::State state = socket->state(); state.closed) end_uptake(state, now());
  }
  judge_stall(now());
  stalled_end_.reset();
  watched_.reset();
  !presence_.closed() || presence_.closed_late() ? abandon(now()) : resends_.end_pipeline();
}

void Guard::note_end() {
  if (presence_.closed_late()) abandon(now());
}

// The kernel holds a stalled client's replies, but its writes are remembered here.
void Guard::tend(bool short_of_memory) {
  stalled_seconds_ = uptake_.stalled() ? stalled_seconds_ + 1 : 0;
  if (stalled_seconds_ > kLongestStallSeconds && short_of_memory) {
    uptake_.take_as_read();
    resends_.note_read(uptake_.read_writes());
  }
}

}  // namespace tessera::gateway
