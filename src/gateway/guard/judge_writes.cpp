// The guard's judgement of each write: whether it runs, waits for news of a client, or is a resend.
#include "gateway/command/django.h"
#include "gateway/guard/guard.h"
#include "gateway/guard/intervals.h"

namespace tessera::gateway {

// What has no fingerprint is no write to the guard, so this alone exempts ONCE and exempt connections.
Sending Guard::sending_of(const Command* command, const Envelope& envelope) {
  const Guarded::View seen = view();
  if (!seen.in_multi || (command != nullptr && command->name == "multi")) transaction_ = {};
  Sending sending{.arrived_at = seen.last_arrival};
  sending.is_django_increment = command != nullptr && !envelope.id && !seen.in_multi &&
                                is_django_increment(*command, envelope.words.from(1));
  if (envelope.id || seen.is_exempt) return sending;
  sending.fingerprint.writes = envelope.words.empty();  // It may have been anything.
  if (command == nullptr) return sending;
  if (command->name == "exec") sending.fingerprint = transaction_;
  if (!seen.in_multi) sending.fingerprint.add({command, envelope.words.from(1)});
  return sending;
}

bool Guard::refuses_the_rest() const { return (refusing_ || presence_.timed_out()) && !view().is_exempt; }

Guard::Verdict Guard::judge(const Sending& sending, bool pipelined) {
  const Fingerprint& write = sending.fingerprint;
  if (!write.writes) return Verdict::kRun;
  if (!may_write(write) || !may_pass_gate(write)) return Verdict::kWait;
  held_at_.reset();
  pipelines_writes_ |= pipelined;
  const std::optional<uint64_t> remembered = remembered_as(sending);
  if (!remembered && !(write.accumulates && memory_.abandoned_.has_forgotten(sending.arrived_at)))
    return Verdict::kRun;
  if (!view().answered) return Verdict::kWait;
  if (remembered && !memory_.abandoned_.claim(*remembered, sending.arrived_at)) {
    wake_.soon();  // Another connection has just done so.
    return Verdict::kWait;
  }
  ++repeats_;
  resends_.announce(write, presence_.seen_at());
  return Verdict::kRepeat;
}

void Guard::note_taken(const Sending& sending, Verdict verdict) {
  if (!sending.fingerprint.writes) return;
  resends_.note(sending.fingerprint, view().input, verdict == Verdict::kRepeat);
  ++writes_since_pause_;
}

void Guard::take_back(size_t writes) {
  resends_.take_back(writes);
  writes_since_pause_ -= std::min(writes, writes_since_pause_);
}

bool Guard::may_shed(const Sending& sending, bool was_read) {
  const Fingerprint& write = sending.fingerprint;
  // The rest of a resend may come when the shedding has ended. One that has timed out has no rest.
  if (write.writes && !presence_.timed_out()) {
    if (!may_pass_gate(write)) return false;
    memory_.abandoned_.pass(write.hash);
    ++writes_since_pause_;
  } else if (write.writes && was_read) {
    resends_.renew(write, presence_.read_at(), now());
  }
  return true;
}

// A write that is refused cannot wait to learn whether it is a resend. If it may be, so may those behind it.
void Guard::note_unavailable(const Sending& sending, bool was_read) {
  if (!sending.fingerprint.writes) return;
  if (was_read ? follows_unseen(sending.fingerprint) : memory_.doubtful_.has_any(sending.arrived_at)) {
    doubtful_until_ = now() + kRememberedFor;
    if (was_read) connection_.on_unproven_resend();
  }
  note_followed(sending.fingerprint);
}

bool Guard::may_repeat(const Sending& sending) const {
  if (!sending.fingerprint.writes) return false;
  // A trail becomes doubtful before it stops being announced, so they are asked in the other order.
  return sending.arrived_at < doubtful_until_ ||
         (followed_ &&
          memory_.open_.has_any_unseen(followed_->fingerprint.hash, followed_->arrived_at, {}, false)) ||
         memory_.doubtful_.has(sending.fingerprint.hash, sending.arrived_at);
}

// An error that the first sending would have met too stays as it is.
std::string Guard::error_of(const Sending& sending, Bytes error) const {
  const Bytes code = error.substr(0, error.find(' '));
  if ((code != "UNAVAILABLE" && code != "OOM" && code != "LOST" && code != "EXECABORT") ||
      !may_repeat(sending))
    return std::string(error);
  return "UNKNOWN the write may have been applied: a client has just left without the reply to the same one, "
         "and this sending got " +
         std::string(code);
}

void Guard::reply_with_error(const Sending& sending, Bytes error, Reply& reply) const {
  const std::string text = error_of(sending, error);
  sending.is_django_increment ? make_django_raise(text, reply) : reply.error(text);
}

void Guard::note_followed(const Fingerprint& write) {
  if (resends_.is_announced()) return;
  const Guarded::View seen = view();
  if (memory_.open_.has_any_unseen(write.hash, seen.last_arrival, seen.input, seen.input_is_whole()))
    followed_ = {write, seen.last_arrival};
}

// A connection that has announced its own trail is past this, so two never wait for each other.
bool Guard::follows_unseen(const Fingerprint& write) const {
  if (resends_.is_open()) return false;
  const Guarded::View seen = view();
  return memory_.stalled_.has_any() ||
         memory_.open_.has_unseen(write.hash, presence_.read_at(), seen.input, seen.input_is_whole());
}

std::optional<uint64_t> Guard::remembered_as(const Sending& write) const {
  const uint64_t hash = write.fingerprint.hash;
  const uint64_t surplus = AbandonedTrails::surplus(hash);
  if (!memory_.abandoned_.has(hash, write.arrived_at))
    return can_claim_surplus(surplus, write.arrived_at) ? std::optional(surplus) : std::nullopt;
  // A resend that has had its share leaves the rest for the others, which need those to be recognised.
  const bool has_had_share = repeats_ >= kWritesBeforeGate && !memory_.abandoned_.leads_on(hash);
  return has_had_share && can_claim_surplus(surplus, write.arrived_at) ? surplus : hash;
}

// A client that has stalled sends its many writes again in one go, on a new connection.
bool Guard::can_claim_surplus(uint64_t surplus, Time arrived_at) const {
  if (arrived_at >= created_at_ + kRememberedFor || !(pipelines_writes_ || repeats_ > 0)) return false;
  // Refusals are so quick that a resend may never get ahead of them. It has connected after the close,
  // though.
  const Time abandoned_by = pipelines_writes_ ? Time::max() : created_at_ + kShortestTimeout;
  return memory_.abandoned_.has(surplus, arrived_at, abandoned_by);
}

// Of a write and its resend, at most one begins. The trail is announced first, and the client is looked at
// afterwards. So either the look finds that the client may have gone, or the resend finds the trail.
bool Guard::may_write(const Fingerprint& write) {
  if (follows_unseen(write))
    return has_held_for(std::max(timeout_, kLongestDrain)) ? refuse_the_rest() : hold_write();
  const bool opens = !resends_.is_open() && (write.accumulates || presence_.in_doubt());
  note_followed(write);
  resends_.announce(write, presence_.seen_at(), opens);
  const Time at = now();
  opens&& presence_.needs_look(at, 0ns) ? look_at_client(at) : look_if_due(at);
  look_at_uptake_if_due(at);
  if (presence_.timed_out() || refusing_) return refuse_the_rest();
  if (!presence_.in_doubt()) return true;
  const Guarded::View seen = view();
  if (!seen.answered || !seen.flushed || presence_.is_probing(seen.socket->sent_bytes())) return hold_write();
  // With no reply to try the client with, reading on brings its close, if there is one.
  if (seen.reading && !presence_.closed())
    return has_held_for(write.accumulates ? kLongestDrain : kShortestTimeout) || hold_write();
  // Only a reply can tell now, and a write that is safe to repeat may provide it.
  return !write.accumulates || refuse_the_rest();
}

// A resend brings enough writes to come to a gate, and does not pause there.
bool Guard::may_pass_gate(const Fingerprint& write) {
  const Guarded::View seen = view();
  if (memory_.abandoned_.try_gates(write.hash, seen.input, seen.last_arrival)) return true;
  if (seen.input_is_whole()) writes_since_pause_ = 0;
  return writes_since_pause_ < kWritesBeforeGate || hold_write();
}

bool Guard::hold_write() {
  // While this thread is held up it reads nothing, and so comes no nearer to a close.
  const Time at = now();
  held_for_ = held_at_ ? held_for_ + std::min(at - *held_at_, kFollowInterval) : 0ns;
  held_at_ = at;
  recheck_.after(kLookInterval);
  return false;
}

bool Guard::refuse_the_rest() {
  refusing_ = true;
  wake_.soon();
  return false;
}

}  // namespace tessera::gateway
