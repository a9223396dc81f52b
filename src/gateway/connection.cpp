#include "gateway/connection.h"

#include "gateway/resp/text.h"

namespace tessera::gateway {
namespace {

constexpr Limits kLimits{.word_bytes = TESSERA_MAX_VALUE_BYTES, .command_bytes = 64 * kMiB, .words = kMiB};
constexpr Limits kAnonymousLimits{.word_bytes = 16 * kKiB, .command_bytes = 16 * kKiB, .words = 16};

constexpr size_t kLeastReadBytes = 16 * kKiB;
constexpr size_t kMostReadBytes = 256 * kKiB;
// Many clients send a whole pipeline before they read a reply, and send it all again if that takes too long.
// So the gateway reads ahead of the commands that it runs, up to this share of its memory.
constexpr size_t kBacklogShare = 8;

// Replies to commands that came together leave together, unless they are large or one is slow.
constexpr size_t kSendBytes = 64 * kKiB;
constexpr Duration kLinger = 1ms;

// How often the kernel is asked for what no event tells of.
constexpr Duration kDoubtInterval = 2ms;
constexpr Duration kFollowInterval = 25ms;
constexpr Duration kCloseInterval = 50ms;
// A closed socket holds at most 4 MiB by default, which takes less than this at 100 Mbit/s.
constexpr Duration kLongestDrain = 400ms;
// How long a proxy has to reject a connection's last reply. The next job may be held meanwhile, so this must
// end before that job could have timed out.
constexpr Duration kLastResetWithin = kShortestTimeout * 3 / 4;
// A command that meets a closed socket draws a reset, and the client then drops the replies that it has not
// taken up. So a socket stays open until nothing has moved for this long, or the client closes it.
constexpr Duration kCloseQuiet = 1s;
constexpr Duration kLongestClose = 10s;

constexpr unsigned kAnonymousSeconds = 10;
// A client that reads nothing for this long loses its replies, if it holds memory that is short, or holds up
// the end of its connection.
constexpr unsigned kStuckSeconds = 60;
constexpr unsigned kStuckAtEndSeconds = 10;

constexpr Bytes kShed =
    "-UNAVAILABLE not applied: an earlier command failed, too many were waiting, or the gateway is "
    "stopping\r\n";
constexpr Bytes kShedResend =
    "-UNKNOWN the command has not run, but it may be part of a pipeline that a client has sent before\r\n";
constexpr Bytes kRepeated =
    "UNKNOWN the write may have been applied: a client has just sent the same one, and left without its "
    "reply";

// Any web page can make a browser post to a loopback port, and the body would run as inline commands.
bool is_http(Bytes first_word) { return is(first_word, "post") || is(first_word, "host:"); }

}  // namespace

Connection::Connection(net::Loop& loop, net::Descriptor socket, Backend& backend, Interpreter& interpreter,
                       Shared& shared, uint64_t id, const Time& caught_up_at, std::function<void()> on_end)
    : session_(backend, interpreter, shared, id),
      caught_up_at_(caught_up_at),
      created_at_(loop.now()),
      on_end_(std::move(on_end)),
      wake_(loop, [this] { pump(); }),
      recheck_(loop, [this] { wake_.soon(); }),
      look_(loop, [this] { see_if_client_waits(); }),
      follow_(loop,
              [this] {
                look_if_due(now());
                wake_.soon();
              }),
      follow_uptake_(loop,
                     [this] {
                       look_at_uptake_if_due(now());
                       wake_.soon();
                     }),
      linger_(loop, [this] { on_writable(); }),
      window_(session_, wake_),
      resends_(shared.open, shared.abandoned, shared.doubtful),
      read_bytes_(kLeastReadBytes),
      socket_(std::in_place, loop, std::move(socket), static_cast<StreamEvents&>(*this)) {}

void Connection::on_readable() {
  const Time looked_at = now();
  presence_.awaits_reading() && !owes_client() ? look_at_client(looked_at) : look_if_due(looked_at);
  std::array<char, kLeastReadBytes> dropped;
  const MutableBytes room = session_.quitting ? MutableBytes(dropped) : in_.room(read_bytes_);
  input_full_ = room.empty();
  if (input_full_) return wake_.soon();
  const Transfer received = socket_->receive(room);
  if (!session_.quitting) in_.commit(received.bytes);
  window_.note_arrival();
  if (received.bytes > 0) {
    if (!presence_.under_way()) resends_.end_pipeline();
    resends_.note_input(Bytes(room.data(), received.bytes));
    if (presence_.under_way() && starved_ && answered() && out_.empty()) presence_.note_no_wait(looked_at);
    presence_.note_arrival(looked_at);
    last_arrival_ = now();
    client_waits_ = false;
    active_ |= !session_.quitting;
  } else if (received.error == StreamError::kNone && looked_at >= last_arrival_ + kShortestTimeout) {
    client_waits_ = true;
  }
  socket_drained_ = received.bytes < room.size();
  if (!socket_drained_ && session_.authenticated) read_bytes_ = std::min(2 * read_bytes_, kMostReadBytes);
  if (received.error != StreamError::kNone) on_end_of_input();
  wake_.soon();
}

// A client that has gone may have sent its commands again, or newer ones, so no more of these may start. One
// that has closed only its sending side looks the same, until a reply is acknowledged or draws a reset.
void Connection::on_end_of_input() {
  end_of_input_ = true;
  if (!presence_.closed()) look_at_client(now());
  if (!presence_.timed_out() && !in_.empty()) doubted_at_ = socket_->sent_bytes();
}

void Connection::look_at_client(Time at) {
  // A socket that is new has not been watched, so the loop vouches for nothing about it.
  const Time watched_until = caught_up_at_ >= created_at_ ? caught_up_at_ : Time();
  const uint64_t read = presence_.awaits_reading() ? socket_->read_bytes() : 0;
  const ClientSocket::State state = socket_->state();
  shedding_ |= state.reset;
  if (state.closed && !presence_.closed()) end_uptake(state, at);
  presence_.look(state, {owes_client(), client_waits_, in_.size(), last_arrival_, watched_until, read}, at);
  presence_.timed_out() ? resends_.abandon(at) : resends_.note_seen(presence_.seen_for_others());
}

// This thread may have been held up at any point, so it asks before each read, write and reply.
void Connection::look_if_due(Time at) {
  const bool followed = resends_.is_open() || presence_.in_doubt();
  if (socket_ && presence_.needs_look(at, followed ? kDoubtInterval : kFollowInterval)) look_at_client(at);
}

// The socket is watched before it is asked, so either this finds a reset or the client's resend waits.
void Connection::look_at_uptake_if_due(Time at) {
  if (!socket_ || presence_.closed() || at < uptake_.next_look().value_or(Time::max())) return;
  const std::optional<uint64_t> read = socket_->locally_read_bytes();
  read ? uptake_.look(*read, at) : uptake_.look_from_afar(socket_->acknowledged_bytes(), at);
  resends_.note_read(uptake_.read_writes());
  uptake_.stalled() ? socket_->watch_for_reset(session_.shared.stalled) : socket_->stop_watching();
  if (!uptake_.withholds()) socket_->release();
  if ((!read || uptake_.stalled()) && socket_->is_reset()) look_at_client(at);
}

void Connection::end_uptake(const ClientSocket::State& closed, Time at) {
  // Replies are also dropped by a client whose buffer is full, as one's is that reads after it has sent all.
  const bool lost = closed.losing && socket_->sent_bytes() - closed.acknowledged_bytes < kSurelyFits;
  if (lost) {
    uptake_.look_from_afar(closed.acknowledged_bytes, at);
    resends_.note_read(uptake_.read_writes());
  }
  if (lost) resends_.abandon_unread(at);
  socket_->release();
  if (!lost && uptake_.stalled()) stalled_end_ = StalledEnd{at, socket_->sent_bytes()};
  uptake_.note_close();
  stalled_end_ ? judge_stall(at) : socket_->stop_watching();
}

// A stalled client that closes in order has read its replies, or is still there to read them. One that leaves
// them unread sends a reset, which comes just behind the end if it shuts its socket down first, as Java does.
// A reset that a later reply may have drawn says nothing about the earlier ones. Once both sides have ended,
// no reset shows, and the watch would take the socket for one that had been reset.
void Connection::judge_stall(Time at) {
  if (!socket_ || !stalled_end_) return;
  if (socket_->sent_bytes() == stalled_end_->sent_bytes) {
    if (socket_->is_reset()) {
      resends_.abandon_unread(at);
    } else if (!ended_at_ && at < stalled_end_->at + kShortestTimeout) {
      return recheck_.after(kDoubtInterval);
    }
  }
  stalled_end_.reset();
  socket_->stop_watching();
}

// Other connections may be waiting to hear of this client.
void Connection::follow_client() {
  const bool may_miss = !session_.quitting && resends_.is_announced() && presence_.may_miss_reply(now());
  if (!owes_client() && (!presence_.in_doubt() || presence_.closed())) {
    presence_.end_pipeline();
    if (!awaits_reset()) {
      if (presence_.closed_late()) resends_.abandon(now());
      if (!may_miss && !presence_.under_way()) resends_.end_pipeline();
    }
  } else if (out_.empty() && !may_miss && !presence_.in_doubt() && !presence_.closed_late()) {
    resends_.note_received(unanswered_writes());
  }
  if (socket_ && !follow_.armed() &&
      (resends_.is_announced() || presence_.in_doubt() || presence_.awaits_reading() || !reading_))
    follow_.after(kFollowInterval);
  if (!socket_ || presence_.closed() || !(resends_.has_unread() || uptake_.stalled())) return;
  const std::optional<Time> at = uptake_.next_idle_look();
  if (at && (!follow_uptake_.armed() || *at < follow_uptake_at_)) follow_uptake_.at(follow_uptake_at_ = *at);
}

// The last replies will soon tell a client that has gone from one that has closed only its sending side.
bool Connection::awaits_reset() const {
  return presence_.closed_late() && resends_.is_open() && socket_ && in_.empty() &&
         presence_.is_probing(socket_->sent_bytes()) && now() < last_sent_ + kLongestDrain;
}

// With no reply to try the client with, one command starts.
bool Connection::in_doubt_of_client() const {
  return doubted_at_ && (!answered() || !out_.empty() || socket_->sent_bytes() > *doubted_at_);
}

// No event tells of a reset while the socket is not being read.
void Connection::check_client() {
  if (!socket_ || (reading_ && !end_of_input_)) return;
  if (socket_->is_reset()) {
    if (presence_.timed_out()) start_commands();  // It refuses them, and so learns which are resends.
    return hang_up();
  }
  if (doubted_at_ && socket_->acknowledged_bytes() > *doubted_at_) doubted_at_.reset();
  if (doubted_at_) recheck_.after(kDoubtInterval);
}

// The time at which the end of the input is read proves nothing, because this thread may have been held up.
// So the connection must be seen to be open after the client has waited.
void Connection::see_if_client_waits() {
  if (!end_of_input_ && socket_drained_ && (owes_client() || stopped_at_)) on_readable();
}

void Connection::on_writable() {
  socket_full_ = false;
  send();
  wake_.soon();
}

void Connection::pump() {
  if (stalled_end_) judge_stall(now());
  check_client();
  if (socket_ && !uptake_.withholds()) socket_->release();
  window_.retire(out_);
  start_commands();
  control_shedding();
  if (out_.size() >= kSendBytes || !window_.in_mid_batch()) {
    const bool was_full = output_full();
    send();
    if (was_full && !output_full()) wake_.soon();
  } else if (!out_.empty() && !linger_.armed()) {
    linger_.after(kLinger);
  }
  if (session_.memory.is_short() && !parser_.in_mid_command()) in_.trim();
  control_reading();
  follow_client();
  held_.set(out_.held_bytes() + window_.held_bytes() + parser_.held_bytes() + session_.multi.held_bytes() +
            resends_.held_bytes() + uptake_.held_bytes());

  if (!may_close()) return;
  if (presence_.closed_late()) resends_.abandon(now());
  std::exchange(on_end_, {})();
}

bool Connection::may_close() {
  if (stopped_at_) {
    // A client whose pipeline ends in a closed connection sends all of it again, so it first gets time to
    // finish.
    const bool overdue = now() - *stopped_at_ >= session_.shared.settings.timeout();
    session_.quitting |= starved_ && (overdue || (client_waits_ && answered() && out_.empty()));
    if (!recheck_.armed()) recheck_.after(kCloseInterval);
  }
  if (!(session_.quitting || (starved_ && end_of_input_)) || !answered() || !out_.empty()) return false;
  if (socket_ && (socket_->withholds() || stalled_end_)) return false;
  if (end_of_input_) {
    if (!awaits_reset()) return true;
    // A client that has since closed its socket wholly acknowledges only what comes next.
    if (now() >= last_sent_ + kLastResetWithin) end_sending();
    look_if_due(now());
    recheck_.after(kDoubtInterval);
    return false;
  }
  end_sending();
  recheck_.after(kCloseInterval);
  const bool quiet =
      now() - std::max(last_arrival_, last_sent_) >= kCloseQuiet || now() - *ended_at_ >= kLongestClose;
  return quiet && socket_->read_bytes() == socket_->sent_bytes();
}

void Connection::end_sending() {
  if (ended_at_) return;
  ended_at_ = now();
  socket_->end_sending();
}

void Connection::start_commands() {
  uint64_t started = 0;
  starved_ = false;
  while (!session_.quitting || window_.in_mid_command()) {
    const bool begun = window_.in_mid_command();
    const bool refusing = !begun && shedding();
    if (!begun && !refusing && (!jobs_.empty() || output_full() || refused_ > 0 || in_doubt_of_client()))
      break;
    const Parser::Step step = parser_.parse(in_.bytes(), session_.authenticated ? kLimits : kAnonymousLimits);
    if (step.kind == Parser::Kind::kIncomplete) {
      if (std::exchange(input_full_, false) &&
          parser_.abandon("UNAVAILABLE not applied: the gateway has no memory for so large a command")) {
        continue;
      }
      starved_ = true;
      break;
    }
    presence_.note_command();
    if (!(refusing ? shed(step) : take(step))) break;
    held_at_.reset();
    started += step.kind == Parser::Kind::kCommand ? 1 : 0;
    in_.drop(step.bytes);
    input_full_ = false;
    parser_.next();
    resolved_ = nullptr;
  }
  if (started == 0) return;
  session_.shared.commands.fetch_add(started, std::memory_order_relaxed);
  stuck_since_.reset();
}

bool Connection::take(const Parser::Step& step) {
  if (step.kind == Parser::Kind::kCommand)
    return dispatch(parser_.args(in_.bytes()), in_.size() > step.bytes || !answered());
  if (step.kind == Parser::Kind::kNothing) return true;
  if (!refuse(step.error)) return false;
  if (step.kind == Parser::Kind::kMalformed) {
    ++session_.shared.protocol_errors;
    session_.quitting = true;
  }
  return true;
}

bool Connection::shed(const Parser::Step& step) {
  if (step.kind == Parser::Kind::kNothing || step.kind == Parser::Kind::kMalformed) return take(step);
  const Args words = step.kind == Parser::Kind::kCommand ? parser_.args(in_.bytes()) : Args();
  const Sending sending = sending_of(words.empty() ? nullptr : find_command(words[0]), words);
  // The rest of a resend may come when the shedding has ended. One that has timed out has no rest.
  if (sending.fingerprint.writes && !presence_.timed_out()) {
    if (!may_pass_gate(sending.fingerprint)) return false;
    session_.shared.abandoned.pass(sending.fingerprint.hash);
    ++writes_since_pause_;
  } else if (sending.fingerprint.writes && !words.empty()) {
    resends_.renew(sending.fingerprint, presence_.read_at(), now());
  }
  look_for_first_sending(sending, words);
  note_refused(kShed.substr(1), words);
  ++refused_;
  doubtful_ += doubtful_ > 0 || session_.may_repeat(sending) ? 1 : 0;
  ++(doubtful_ > 0 ? session_.shared.unknown : session_.shared.unavailable);
  return true;
}

// A command without words was too large to be read, and may have been anything.
Sending Connection::sending_of(const Command* command, Args words) const {
  Sending sending{.fingerprint = {.writes = words.empty()}, .arrived_at = last_arrival_};
  if (command == nullptr) return sending;
  if (command->name == "exec") sending.fingerprint = session_.multi.fingerprint;
  if (!session_.multi.open) sending.fingerprint.add({command, words.from(1)});
  return sending;
}

// A write that is refused cannot wait to learn whether it is a resend. If it may be, so may those behind it.
void Connection::look_for_first_sending(const Sending& sending, Args words) {
  Shared& shared = session_.shared;
  if (words.empty() ? shared.doubtful.has_any(sending.arrived_at) : may_follow_unseen(sending.fingerprint))
    session_.doubtful_until = now() + kRememberedFor;
  note_followed(sending.fingerprint);
}

void Connection::note_followed(const Fingerprint& write) {
  if (write.writes && !resends_.is_announced() &&
      session_.shared.open.has_any_unseen(write.hash, last_arrival_, in_.bytes(),
                                          client_waits_ || end_of_input_)) {
    session_.followed = {write, last_arrival_};
  }
}

// A connection that has announced its own trail is past this, so two never wait for each other.
bool Connection::may_follow_unseen(const Fingerprint& write) const {
  return write.writes && !resends_.is_open() &&
         (session_.shared.stalled.has_any() ||
          session_.shared.open.has_unseen(write.hash, presence_.read_at(), in_.bytes(),
                                          client_waits_ || end_of_input_));
}

void Connection::control_shedding() {
  if (!idle()) return;
  const bool owed = refused_ > 0;
  for (; refused_ > 0 && !output_full(); doubtful_ = std::min(doubtful_, --refused_))
    out_.append(refused_ > doubtful_ ? kShed : kShedResend);
  if (refused_ > 0) return;
  if (owed) wake_.soon();
  // A client that leaves its replies unread is still sending the same pipeline.
  if (starved_ && socket_drained_ && !socket_full_ && in_.empty() && !parser_.in_mid_command()) {
    shedding_ = false;
    session_.channel.caught_up();
  }
}

bool Connection::dispatch(Args words, bool pipelined) {
  if (resolved_ == nullptr) {
    try {
      resolved_ = &resolve(words);
    } catch (const Refusal& refusal) {
      if (is_http(words[0]))
        return take({Parser::Kind::kMalformed, 0, "ERR Protocol error: this is not an HTTP server"});
      return refuse(refusal.what(), words);
    }
  }
  const Command& command = *resolved_;
  if (window_.in_mid_command()) return window_.start(command, words.from(1));
  if (!session_.authenticated && !command.has(Command::kBeforeAuth))
    return refuse("NOAUTH Authentication required.", words);
  if (session_.other_database && (command.has(Command::kUsesDatabase) || command.on_keys())) {
    return refuse("ERR the connection has asked for a database other than 0, which is the only one", words);
  }
  const bool queued = session_.multi.open && !command.has(Command::kSteersMulti);
  session_.starting = sending_of(&command, words);
  const Fingerprint& fingerprint = session_.starting.fingerprint;
  // The command is copied when it starts, or else each of its keys is in turn.
  const size_t bytes = queued || command.join == Join::kNone ? words.total_bytes() : 0;
  if (bytes > kScantBytes && !Charge(session_.memory).ask(bytes)) return refuse(Shortage().what(), words);
  if (fingerprint.writes && !(may_write(fingerprint) && may_pass_gate(fingerprint))) return false;
  held_at_.reset();
  AbandonedTrails& abandoned = session_.shared.abandoned;
  pipelines_writes_ |= fingerprint.writes && pipelined;
  const std::optional<uint64_t> remembered = remembered_as(fingerprint);
  const bool forgotten = fingerprint.accumulates && abandoned.has_forgotten(last_arrival_);
  if ((remembered || forgotten) && !answered()) return false;
  if (remembered && !abandoned.claim(*remembered, last_arrival_)) {  // Another connection has just done so.
    wake_.soon();
    return false;
  }
  const bool repeat = remembered || forgotten;
  repeats_ += repeat ? 1 : 0;
  if (repeat) resends_.announce(fingerprint, presence_.seen_at());
  const bool taken = repeat ? refuse(kRepeated, words) : start(command, words, queued);
  if (!taken && !window_.in_mid_command()) return false;
  resends_.note(fingerprint, in_.bytes(), repeat);
  writes_since_pause_ += fingerprint.writes ? 1 : 0;
  return taken;
}

std::optional<uint64_t> Connection::remembered_as(const Fingerprint& write) const {
  if (!write.writes) return std::nullopt;
  AbandonedTrails& abandoned = session_.shared.abandoned;
  const uint64_t surplus = AbandonedTrails::surplus(write.hash);
  if (!abandoned.has(write.hash, last_arrival_))
    return may_claim_surplus(surplus) ? std::optional(surplus) : std::nullopt;
  // A resend that has had its share leaves the rest for the others, which need those to be recognised.
  const bool has_had_share = repeats_ >= kWritesBeforeGate && !abandoned.leads_on(write.hash);
  return has_had_share && may_claim_surplus(surplus) ? surplus : write.hash;
}

// A client that has stalled sends its many writes again in one go, on a new connection.
bool Connection::may_claim_surplus(uint64_t surplus) const {
  if (last_arrival_ >= created_at_ + kRememberedFor || !(pipelines_writes_ || repeats_ > 0)) return false;
  // Refusals are so quick that a resend may never get ahead of them. It has connected after the close,
  // though.
  const Time abandoned_by = pipelines_writes_ ? Time::max() : created_at_ + kShortestTimeout;
  return session_.shared.abandoned.has(surplus, last_arrival_, abandoned_by);
}

// Of a write and its resend, at most one begins. The trail is announced first, and the client is looked at
// afterwards. So either the look finds that the client may have gone, or the resend finds the trail.
bool Connection::may_write(const Fingerprint& write) {
  if (may_follow_unseen(write)) {
    return has_held_for(std::max(session_.shared.settings.timeout(), kLongestDrain)) ? refuse_the_rest()
                                                                                     : hold_write();
  }
  const bool opens = !resends_.is_open() && (write.accumulates || presence_.in_doubt());
  note_followed(write);
  resends_.announce(write, presence_.seen_at(), opens);
  const Time at = now();
  opens&& presence_.needs_look(at, 0ns) ? look_at_client(at) : look_if_due(at);
  look_at_uptake_if_due(at);
  if (presence_.timed_out() || shedding_) return refuse_the_rest();
  if (!presence_.in_doubt()) return true;
  if (!answered() || !out_.empty() || presence_.is_probing(socket_->sent_bytes())) return hold_write();
  // With no reply to try the client with, reading on brings its close, if there is one.
  if (reading_ && !presence_.closed())
    return has_held_for(write.accumulates ? kLongestDrain : kShortestTimeout) || hold_write();
  // Only a reply can tell now, and a write that is safe to repeat may provide it.
  return !write.accumulates || refuse_the_rest();
}

// A resend brings enough writes to come to a gate, and does not pause there.
bool Connection::may_pass_gate(const Fingerprint& write) {
  if (session_.shared.abandoned.try_gates(write.hash, in_.bytes(), last_arrival_)) return true;
  if (client_waits_ || end_of_input_) writes_since_pause_ = 0;
  return writes_since_pause_ < kWritesBeforeGate || hold_write();
}

bool Connection::hold_write() {
  // While this thread is held up it reads nothing, and so comes no nearer to a close.
  const Time at = now();
  held_for_ = held_at_ ? held_for_ + std::min(at - *held_at_, kFollowInterval) : 0ns;
  held_at_ = at;
  recheck_.after(kDoubtInterval);
  return false;
}

bool Connection::has_held_for(Duration time) const { return held_at_ && held_for_ >= time; }

bool Connection::refuse_the_rest() {
  shedding_ = true;
  wake_.soon();
  return false;
}

bool Connection::start(const Command& command, Args words, bool queued) {
  if (!queued && command.key_of(words.from(1))) return window_.start(command, words.from(1));
  if (!idle()) return false;

  lone_reply_.switch_to(session_.protocol);
  try {
    if (queued && session_.multi.queued.bytes() > kScantBytes && session_.memory.is_short()) {
      std::exchange(session_.multi.queued, {});
      throw Refusal(Shortage().what());
    }
    if (queued) {
      session_.multi.queue(command, words.from(1));
      lone_reply_.status("QUEUED");
    } else if (command.is_script()) {
      Batch::run_without_key({&command, words.from(1)}, session_);
    } else if (const Job* job = std::get_if<Job>(&command.run)) {
      jobs_.spawn(run_job((*job)(words.from(1), session_, lone_reply_)));
    } else {
      std::get<Local>(command.run)(words.from(1), session_, lone_reply_);
    }
  } catch (const Refusal& refusal) {
    note_refused(refusal.what(), words);
    lone_reply_.error(session_.error_of(session_.starting, refusal.what()));
  }
  out_.take(lone_text_);
  return true;
}

Task<> Connection::run_job(Task<> job) {
  co_await job;
  out_.take(lone_text_);
  wake_.soon();
}

void Connection::note_refused(Bytes error, Args words) {
  const Command* command = words.empty() ? nullptr : find_command(words[0]);
  if (command != nullptr && command->on_refused != nullptr) command->on_refused(words.from(1), session_);
  if (command != nullptr && session_.multi.open && error.starts_with("UNAVAILABLE"))
    session_.multi.fingerprint.add({command, words.from(1)});
  session_.multi.spoil(error.starts_with("UNAVAILABLE"));
}

bool Connection::refuse(Bytes error, Args words) {
  if (!answered()) return false;
  const Sending sending = sending_of(words.empty() ? nullptr : find_command(words[0]), words);
  if (error.starts_with("UNAVAILABLE")) look_for_first_sending(sending, words);
  note_refused(error, words);
  lone_reply_.error(session_.error_of(sending, error));
  out_.take(lone_text_);
  return true;
}

bool Connection::output_full() const {
  if (out_.size() < kScantBytes) return false;
  return out_.size() >= kOutputBytes || !session_.authenticated || session_.memory.is_short();
}

void Connection::send() {
  linger_.cancel();
  if (!socket_) out_.clear();
  if (out_.empty() || socket_full_) return;
  last_sent_ = now();
  look_if_due(last_sent_);
  if (resends_.has_unread()) look_at_uptake_if_due(last_sent_);
  const uint64_t before = socket_->sent_bytes();
  const Transfer sent = socket_->send(out_, uptake_.stalled() && answered() && starved_);
  if (sent.bytes > 0) {
    const Time until = now();
    presence_.note_reply(last_sent_, until, before);
    uptake_.note_reply(until, socket_->sent_bytes());
  }
  if (out_.empty())
    uptake_.note_answered(resends_.writes() - std::min<uint64_t>(unanswered_writes(), resends_.writes()));
  active_ |= sent.bytes > 0;
  socket_full_ = !out_.empty();
  if (sent.error != StreamError::kNone) hang_up();
}

void Connection::hang_up() {
  if (socket_ && !presence_.closed()) {
    if (const ClientSocket::State state = socket_->state(); state.closed) end_uptake(state, now());
  }
  judge_stall(now());
  stalled_end_.reset();
  socket_.reset();
  end_of_input_ = true;
  !presence_.closed() || presence_.closed_late() ? resends_.abandon(now()) : resends_.end_pipeline();
  session_.quitting = session_.ending = true;
  doubted_at_.reset();
  refused_ = doubtful_ = 0;
  out_.clear();
  wake_.soon();
}

// A client that reads no reply before it has sent its whole pipeline would wait for ever, once neither its
// commands nor its replies have room. Its backlog is then refused.
void Connection::control_reading() {
  const Settings& settings = session_.shared.settings;
  const bool short_of_memory = session_.memory.is_short() || input_full_;
  const size_t ahead =
      !session_.authenticated || short_of_memory ? kScantBytes : settings.buffer_bytes / kBacklogShare;
  // Input that will never run is read all the same, because the client may read no reply before it has sent
  // it.
  reading_ = !end_of_input_ && (session_.quitting || starved_ || in_.size() < ahead);
  if (!reading_) socket_drained_ = false;
  if (socket_) socket_->set_reading(reading_);
  if (reading_ && !client_waits_ && !look_.armed() && (owes_client() || stopped_at_))
    look_.at(last_arrival_ + kShortestTimeout);

  if (reading_ || end_of_input_ || !session_.authenticated) return stuck_since_.reset();
  if (!stuck_since_ || !output_full()) stuck_since_ = now();
  if (!shedding() && now() - *stuck_since_ >= settings.timeout()) {
    shedding_ = true;
    wake_.soon();
  } else if (!recheck_.armed()) {
    recheck_.after(settings.timeout() / 4);
  }
}

void Connection::tend() {
  // The kernel takes more replies only when megabytes have gone, so a slow reader shows only in its queues.
  const bool unread = socket_ && (!out_.empty() || socket_->withholds() || ended_at_ || doubted_at_);
  if (unread) {
    const uint64_t read = socket_->read_bytes();
    active_ |= std::exchange(read_by_client_, read) != read;
  }
  quiet_seconds_ = std::exchange(active_, false) || (!idle() && !unread) ? 0 : quiet_seconds_ + 1;
  anonymous_seconds_ = session_.authenticated ? 0 : anonymous_seconds_ + 1;
  const bool hoards = (unread || in_.size() > kScantBytes) && session_.memory.is_short();
  const bool delays = unread && (session_.quitting || stopped_at_);
  if ((hoards && quiet_seconds_ > kStuckSeconds) || (delays && quiet_seconds_ > kStuckAtEndSeconds) ||
      anonymous_seconds_ > kAnonymousSeconds) {
    hang_up();
  }
  // The kernel holds this client's replies, but its writes are remembered here.
  stalled_seconds_ = uptake_.stalled() ? stalled_seconds_ + 1 : 0;
  if (stalled_seconds_ > kStuckSeconds && session_.memory.is_short()) {
    uptake_.take_as_read();
    resends_.note_read(uptake_.read_writes());
  }
  if (quiet_seconds_ == 1 || session_.memory.is_short()) {
    in_.trim();
    parser_.trim();
    read_bytes_ = kLeastReadBytes;
    wake_.soon();
  }
}

void Connection::stop() {
  stopped_at_ = stopped_at_.value_or(now());
  session_.ending = true;
  wake_.soon();
}

}  // namespace tessera::gateway
