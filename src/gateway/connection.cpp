#include "gateway/connection.h"

#include "gateway/blocking/commands.h"
#include "gateway/pubsub/commands.h"
#include "words/text.h"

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

// A connection whose commands run at once, as scripts without keys do, gives its thread back after this long.
constexpr Duration kLongestPump = 10ms;
// How often one whose commands wait looks after them.
constexpr Duration kSlowInterval = 50ms;

// How often the kernel is asked for what no event tells of.
constexpr Duration kDoubtInterval = 2ms;
constexpr Duration kCloseInterval = 50ms;
// How long a proxy has to reject a connection's last reply. The next job may be held meanwhile, so this must
// end before that job could have timed out.
constexpr Duration kLastResetWithin = kShortestTimeout * 3 / 4;
// A command that meets a closed socket draws a reset, and the client then drops the replies that it has not
// taken up. So a socket stays open until nothing has moved for this long, or the client closes it.
constexpr Duration kCloseQuiet = 1s;
constexpr Duration kLongestClose = 10s;
// How long the last commands of a client that never pauses have to begin, when the gateway stops.
constexpr Duration kCatchUpTime = 500ms;
// A stopping gateway holds a command back for no longer, or its client could time out and send it to the next
// one.
constexpr Duration kShortPause = 10ms;
// Between the pieces of a pipeline.
constexpr Duration kLongestGap = 1s;

constexpr unsigned kAnonymousSeconds = 10;
// A client that reads nothing for this long loses its replies, if it holds memory that is short, or holds up
// the end of its connection.
constexpr unsigned kStuckSeconds = 60;
constexpr unsigned kStuckAtEndSeconds = 10;

// The library counts the age of a request with an id only from when it takes it. See format/id_life.h.
constexpr Bytes kOutwaitedId =
    "UNAVAILABLE not applied: it may have waited in the gateway for over a minute, and could outlast its id";

constexpr Bytes kShed =
    "-UNAVAILABLE not applied: an earlier command failed, too many were waiting, or the gateway is "
    "stopping\r\n";
constexpr Bytes kShedResend =
    "-UNKNOWN the command has not run, but it may be part of a pipeline that a client has sent before\r\n";

// Any web page can make a browser post to a loopback port, and the body would run as inline commands.
bool is_http(Bytes first_word) { return is(first_word, "post") || is(first_word, "host:"); }

const Command* command_in(const Envelope& envelope) {
  return envelope.words.empty() ? nullptr : find_command(envelope.words[0]);
}

// Only such a one may be asked about its arguments.
const Command* valid_command_in(const Envelope& envelope) {
  const Command* command = command_in(envelope);
  return command != nullptr && command->takes(envelope.words.size()) ? command : nullptr;
}

}  // namespace

Connection::Connection(net::Loop& loop, net::Descriptor socket, Backend& backend, Interpreter& interpreter,
                       Shared& shared, uint64_t id, const CaughtUp& caught_up, WriteTable::Tick accepted_at,
                       std::function<void()> on_end)
    : session_(backend, interpreter, guard_, shared, id, wake_, *this),
      on_end_(std::move(on_end)),
      wake_(loop, [this] { pump(); }),
      recheck_(loop, [this] { wake_.soon(); }),
      look_(loop, [this] { see_if_client_waits(); }),
      linger_(loop, [this] { on_writable(); }),
      slow_(loop, [this] { tend_slow_writes(); }),
      window_(session_, wake_),
      caught_up_(caught_up),
      read_bytes_(kLeastReadBytes),
      socket_(std::in_place, loop, std::move(socket), shared.settings.tls.get(),
              static_cast<StreamEvents&>(*this)),
      guard_(loop, shared.guards, *this, wake_, caught_up.at, shared.settings.timeout()),
      silent_since_(loop.now()) {
  writer_.note_open(accepted_at);
  // Nothing has been sent, so this is when the kernel made the connection, however late it was accepted.
  arrivals_.note_look(now() - socket_->state().since_sent, 0);
}

Guarded::View Connection::view() {
  return {
      .socket = socket_ ? &*socket_ : nullptr,
      .input = in_.bytes().substr(run_.bytes()),
      .last_arrival = last_arrival_,
      .last_sent = last_sent_,
      .unanswered_writes = window_.unanswered_writes() + run_.unanswered_writes() + (jobs_.empty() ? 0 : 1),
      .answered = answered(),
      .flushed = out_.empty(),
      .owes_client = owes_client(),
      .starved = starved_,
      .client_waits = client_waits_,
      .end_of_input = end_of_input_,
      .reading = reading_,
      .quitting = session_.quitting,
      .has_ended_sending = ended_at_.has_value(),
      .in_multi = session_.multi.open,
      .is_exempt = session_.never_resends || !session_.authenticated};
}

void Connection::tend_slow_writes() {
  if (idle() && !is_next_) return;
  ledger_.yield_if_stuck();
  wake_.soon();
}

// A job that writes keeps its turn until it ends.
void Connection::end_turn() {
  if (jobs_.empty() || !ledger_.is_writes_turn()) ledger_.end_turn();
}

// A turn of the loop that has brought no event has looked at the socket too. Otherwise a client that sends
// a write and its close together would be refused for what others wrote while it was idle.
void Connection::note_silence() {
  if (reading_ && caught_up_.at > silent_since_) writer_.note_open(caught_up_.tick);
}

void Connection::look_for_close() {
  if (writer_.is_closed()) return;
  note_silence();
  const WriteTable::Tick tick = session_.shared.writes.now();
  const ClientSocket::Sight sight = socket_->look();
  if (sight == ClientSocket::Sight::kClosed) return writer_.note_closed();
  // A close behind more input than is read ahead stays unseen, like one that the network holds up.
  const bool is_blind = sight == ClientSocket::Sight::kUnread && (!reading_ || input_full_);
  if (is_blind) writer_.bar_reads();
  if (is_blind || sight == ClientSocket::Sight::kOpen) writer_.note_open(tick);
}

void Connection::on_readable() {
  const Time looked_at = now();
  note_silence();
  silent_since_ = looked_at;
  guard_.before_read(looked_at);
  std::array<char, kLeastReadBytes> dropped;
  const MutableBytes room = session_.quitting ? MutableBytes(dropped) : in_.room(read_bytes_);
  input_full_ = room.empty();
  if (input_full_) return wake_.soon();
  const Transfer received = socket_->receive(room);
  if (!session_.quitting) in_.commit(received.bytes);
  window_.note_arrival();
  if (received.bytes > 0) {
    guard_.note_input(Bytes(room.data(), received.bytes), looked_at);
    last_arrival_ = now();
    ledger_.note_arrival(received.bytes);
    client_waits_ = has_paused_ = false;
    active_ |= !session_.quitting;
  } else if (received.error == StreamError::kNone && looked_at >= last_arrival_ + kShortestTimeout) {
    client_waits_ = true;
  }
  socket_drained_ = received.bytes < room.size() && !socket_->was_cut_short();
  arrivals_.note_read(received.bytes);
  date_arrivals();
  if (!socket_drained_ && session_.authenticated) read_bytes_ = std::min(2 * read_bytes_, kMostReadBytes);
  if (received.error != StreamError::kNone) on_end_of_input();
  wake_.soon();
}

void Connection::date_arrivals() {
  const Time at = now();
  if (socket_ && arrivals_.wants_a_look(at)) arrivals_.note_look(at, socket_->state().unread_bytes);
}

// A client that has gone may have sent its commands again, or newer ones, so no more of these may start. One
// that has closed only its sending side looks the same, until a reply is acknowledged or draws a reset.
void Connection::on_end_of_input() {
  end_of_input_ = true;
  writer_.note_closed();
  guard_.note_end_of_input();
  if (!in_.empty()) doubted_at_ = socket_->sent_bytes();
}

// With no reply to try the client with, one command starts.
bool Connection::in_doubt_of_client() const {
  return doubted_at_ && (!answered() || !out_.empty() || socket_->sent_bytes() > *doubted_at_);
}

// No event tells of a reset while the socket is not being read.
void Connection::check_client() {
  if (!socket_ || (reading_ && !end_of_input_)) return;
  if (socket_->is_reset()) {
    shedding_ = true;
    if (guard_.client_timed_out()) start_commands();  // It sheds them, and so learns which are resends.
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
  guard_.before_turn();
  check_client();
  if (!session_.outbox.empty()) session_.outbox.retire();
  window_.retire(out_);
  look_for_short_pause();
  start_commands();
  run_.note_pipeline(is_next_ && ledger_.is_writes_turn());
  if (!reading_) look_for_close();
  if (end_of_input_ || session_.quitting || is_hurried()) session_.blocker.give_up();
  if (!slow_.armed() && (!idle() || is_next_) && !session_.blocker.is_waiting()) slow_.after(kSlowInterval);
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
  guard_.after_turn();
  writer_.note_resendable(guard_.may_be_resent());
  held_.set(out_.held_bytes() + window_.held_bytes() + run_.held_bytes() + parser_.held_bytes() +
            session_.multi.held_bytes() + guard_.held_bytes() + ledger_.held_bytes() +
            session_.outbox.held_bytes() + session_.subscriptions.held_bytes());
  session_.subscriptions.note_sent();

  if (!may_close()) return;
  guard_.note_end();
  std::exchange(on_end_, {})();
}

// A client whose pipeline ends in a closed connection sends all of it again, and one that is refused may try
// again at once. So a gateway that stops goes on serving, and ends a connection with the last reply before a
// pause. After half its timeout it makes do with a short pause, and holds back the latest command to see
// whether more follow, so a client that waits always pauses.
void Connection::wind_down() {
  if (!stopped_at_) return;
  const bool is_quiet = has_paused_ && (client_waits_ || in_.empty());
  const bool has_paused = is_quiet && answered() && out_.empty() && !session_.multi.is_under_way();
  session_.quitting |= starved_ && (has_paused || is_overdue());
  // Only a connection with a backlog gets this far. Its client is given as long again to take the refusals.
  session_.ending |= now() - *stopped_at_ >= session_.shared.settings.timeout() + kCatchUpTime;
  if (awaits_pause()) recheck_.at(std::max(last_arrival_ + kShortPause, now() + kDoubtInterval));
  if (!recheck_.armed()) recheck_.after(kCloseInterval);
}

bool Connection::is_hurried() const {
  return stopped_at_ && now() - *stopped_at_ >= session_.shared.settings.timeout() / 2;
}

// A client that leaves replies unread is still sending its pipeline, and its timeout has not begun to run.
void Connection::look_for_short_pause() {
  const bool is_wanted = awaits_pause() || (stopped_at_ && client_waits_ && !has_paused_ && socket_);
  if (!is_wanted || now() < last_arrival_ + kShortPause || !answered() || !out_.empty()) return;
  has_paused_ = socket_->read_bytes() == socket_->sent_bytes() || now() >= last_arrival_ + kLongestGap;
  if (has_paused_) see_if_client_waits();  // The rest may have come just before it read them.
}

bool Connection::awaits_pause() const {
  return is_hurried() && !has_paused_ && !end_of_input_ && !is_overdue();
}

bool Connection::is_overdue() const {
  return stopped_at_ &&
         now() - *stopped_at_ >= (session_.ending ? 2 : 1) * session_.shared.settings.timeout();
}

bool Connection::may_close() {
  wind_down();
  if (!(session_.quitting || (starved_ && end_of_input_)) || !answered() || !out_.empty()) return false;
  if (guard_.delays_close()) return false;
  if (end_of_input_) {
    if (!guard_.awaits_reset()) return true;
    // A client that has since closed its socket wholly acknowledges only what comes next.
    if (now() >= last_sent_ + kLastResetWithin) end_sending();
    guard_.look_if_due(now());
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
  is_next_ = run_.is_under_way() && !end_run();
  if (is_next_) return;
  const Time began = now();
  while (!session_.quitting || window_.in_mid_command()) {
    const bool begun = window_.in_mid_command();
    const bool sheds = !begun && shedding();
    const bool guarded = !begun && guard_.refuses_the_rest();
    const bool blocked = !begun && (!jobs_.empty() || output_full() || refused_ > 0 || in_doubt_of_client());
    if (blocked && !sheds && !guarded) break;
    const Parser::Step step = parser_.parse(in_.bytes(), session_.authenticated ? kLimits : kAnonymousLimits);
    if (step.kind == Parser::Kind::kIncomplete) {
      if (std::exchange(input_full_, false) &&
          parser_.abandon("UNAVAILABLE not applied: the gateway has no memory for so large a command")) {
        continue;
      }
      starved_ = true;
      break;
    }
    guard_.note_command();
    ledger_.note_command(in_.size() - step.bytes);
    if (!begun && in_.size() == step.bytes && awaits_pause()) break;
    const bool refusing = sheds || (guarded && is_up_to_the_guard(envelope_of(step)));
    if (!(refusing ? shed(step) : !blocked && take(step))) {
      is_next_ = !refusing && !blocked;
      break;
    }
    if (step.kind == Parser::Kind::kRefused) note_dropped(parser_.args(in_.bytes()));
    started += step.kind == Parser::Kind::kCommand ? 1 : 0;
    run_.note_taken();
    pass(step.bytes);
    if (!refusing && !in_.empty() && idle() && now() >= began + kLongestPump) {
      recheck_.after(0ns);
      break;
    }
  }
  if (!is_next_) end_turn();
  if (started == 0) return;
  session_.shared.commands.fetch_add(started, std::memory_order_relaxed);
  stuck_since_.reset();
}

// Goes on to the command behind so much of the input.
void Connection::pass(size_t bytes) {
  end_turn();
  guard_.note_next();
  in_.drop(bytes);
  input_full_ = false;
  parser_.next();
  resolved_ = nullptr;
}

// A client that may have gone, and one that is about to be cut off, start one command at a time.
bool Connection::may_begin_run(const Envelope& envelope) const {
  return !envelope.id && !writer_.is_closed() && !stopped_at_;
}

bool Connection::end_run() {
  const std::optional<Run::Answered> answered = run_.end();
  if (!answered || answered->commands == 0) return answered.has_value();
  session_.shared.commands.fetch_add(answered->commands, std::memory_order_relaxed);
  stuck_since_.reset();
  pass(answered->bytes);
  return true;
}

// A command that only prepares later ones is not, because those may turn out to have a request id.
bool Connection::is_up_to_the_guard(const Envelope& envelope) const {
  const Command* command = command_in(envelope);
  if (command == nullptr) return !envelope.id;
  const bool prepares =
      is_queued(*command) || std::holds_alternative<Local>(command->run) || command->name == "watch";
  return !envelope.id && !prepares;
}

bool Connection::take(const Parser::Step& step) {
  if (step.kind == Parser::Kind::kCommand)
    return dispatch(envelope_of(step), in_.size() > step.bytes || !answered());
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
  const Envelope envelope = envelope_of(step);
  if (const Command* command = valid_command_in(envelope); command != nullptr && subscribes(*command)) {
    session_.subscriptions.cut_off();
    return true;
  }
  const Sending sending = guard_.sending_of(valid_command_in(envelope), envelope);
  if (!guard_.may_shed(sending, !envelope.words.empty())) return false;
  if (sending.is_django_increment && answered())
    return refuse(kShed.substr(1, kShed.find('\r') - 1), envelope);
  guard_.note_unavailable(sending, !envelope.words.empty());
  note_refused(kShed.substr(1), envelope);
  ++refused_;
  doubtful_ += doubtful_ > 0 || guard_.may_repeat(sending) ? 1 : 0;
  ++(doubtful_ > 0 ? session_.shared.unknown : session_.shared.unavailable);
  return true;
}

Envelope Connection::envelope_of(const Parser::Step& step) const {
  return step.kind == Parser::Kind::kCommand ? Envelope(parser_.args(in_.bytes())) : Envelope();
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
    guard_.note_caught_up();
    session_.channel.caught_up();
  }
}

bool Connection::dispatch(const Envelope& envelope, bool pipelined) {
  const Args words = envelope.words;
  if (resolved_ == nullptr) {
    try {
      resolved_ = &resolve(envelope, session_.multi.open);
    } catch (const CommandError& refusal) {
      if (is_http(words[0]))
        return take({Parser::Kind::kMalformed, 0, "ERR Protocol error: this is not an HTTP server"});
      return refuse(refusal.what(), envelope);
    }
  }
  const Command& command = *resolved_;
  if (window_.in_mid_command()) return window_.start(command, words.from(1));
  if (!session_.authenticated && !command.has(Command::kBeforeAuth))
    return refuse("NOAUTH Authentication required.", envelope);
  if (const char* refusal = session_.rights.refusal(command, envelope)) return refuse(refusal, envelope);
  if (const auto refusal = session_.only_listens() ? refusal_while_subscribed(command) : std::nullopt)
    return refuse(*refusal, envelope);
  if (session_.other_database && (command.has(Command::kUsesDatabase) || command.on_keys())) {
    return refuse("ERR the connection has asked for a database other than 0, which is the only one",
                  envelope);
  }
  if (const char* refusal = window_.refusal(command, words.from(1))) return refuse(refusal, envelope);
  if (envelope.id && !arrivals_.are_recent(in_.size(), now())) return refuse(kOutwaitedId, envelope);
  session_.starting = guard_.sending_of(&command, envelope);
  session_.request_id = envelope.id.value_or(Bytes());
  // The command is copied when it starts, or else each of its keys is in turn.
  const Args args = words.from(1);
  const bool is_whole = window_.is_whole(command, args);
  const bool is_copied = is_queued(command) || command.join == Join::kNone || is_whole;
  const size_t written_keys = is_whole && command.has(Command::kWrites) ? command.keys_in(args).size() : 0;
  const size_t bytes = (is_copied ? words.total_bytes() : 0) + (written_keys * Window::kBytesOfAWrittenKey);
  if (bytes > kScantBytes && !Charge(session_.memory).ask(bytes)) return refuse(Shortage().what(), envelope);
  if (!ledger_.is_in_turn() && !is_queued(command))
    ledger_.begin_turn(session_.multi.footprint_of({&command, args}));
  const Guard::Verdict verdict = guard_.judge(session_.starting, pipelined);
  writer_.note_resendable(guard_.may_be_resent());
  if (verdict == Guard::Verdict::kWait) {
    ledger_.leave_place();  // Others need not wait for news of this client.
    return false;
  }
  if (verdict == Guard::Verdict::kRun && command.on_keys() && ledger_.is_writes_turn() && answered()) {
    session_.rivalry.begin_write(command.keys_in(args)[0], now());
    if (pipelined && may_begin_run(envelope) && run_.begin(in_.bytes())) return false;
  }
  const bool taken =
      verdict == Guard::Verdict::kRepeat ? refuse(Guard::kRepeatError, envelope) : start(command, envelope);
  if (taken || window_.in_mid_command()) guard_.note_taken(session_.starting, verdict);
  return taken;
}

bool Connection::start(const Command& command, const Envelope& envelope) {
  const Args args = envelope.words.from(1);
  const bool queued = is_queued(command);
  if (!queued && !command.keys_in(args).empty() && !blocks(command))
    return session_.outbox.empty() && window_.start(command, args);
  if (!queued && publishes(command)) return start_publish(command, envelope);
  if (!idle()) return false;

  lone_reply_.switch_to(session_.protocol);
  try {
    if (queued && session_.multi.queued.bytes() > kScantBytes && session_.memory.is_short()) {
      std::exchange(session_.multi.queued, {});
      throw Shortage();
    }
    if (queued) {
      session_.multi.queue(command, args, lone_reply_);
      guard_.note_queued(command, args);
    } else if (blocks(command)) {
      jobs_.spawn(run_job(session_.blocker.pop(command, args)));
    } else if (command.is_script()) {
      Batch::run_without_key({&command, args}, session_);
    } else if (const Job* job = std::get_if<Job>(&command.run)) {
      jobs_.spawn(run_job((*job)(args, session_, lone_reply_)));
    } else {
      session_.interpreter.renew_budget();  // For SCRIPT LOAD.
      std::get<Local>(command.run)(args, session_, lone_reply_);
    }
  } catch (const CommandError& refusal) {
    note_refused(refusal.what(), envelope);
    guard_.reply_with_error(session_.starting, refusal.what(), lone_reply_);
  }
  out_.take(lone_text_);
  return true;
}

// The commands before it have ended, so whoever hears the message can read what they wrote.
bool Connection::start_publish(const Command& command, const Envelope& envelope) {
  if (!window_.empty() || !session_.outbox.has_room()) return false;
  try {
    session_.outbox.add(post_of(command, envelope.words.from(1), session_.rights));
    return true;
  } catch (const CommandError& refusal) {
    return refuse(refusal.what(), envelope);
  }
}

Task<> Connection::run_job(Task<> job) {
  co_await job;
  ledger_.end_turn();
  out_.take(lone_text_);
  wake_.soon();
}

void Connection::note_refused(Bytes error, const Envelope& envelope) {
  if (const Command* command = command_in(envelope); command != nullptr && command->on_refused != nullptr)
    command->on_refused(envelope.words.from(1), session_);
  const Command* valid = valid_command_in(envelope);
  if (valid != nullptr && session_.multi.open && error.starts_with("UNAVAILABLE"))
    guard_.note_queued(*valid, envelope.words.from(1));
  session_.multi.spoil(envelope.words, error.starts_with("UNAVAILABLE"));
}

// The words are the first of a command that is skipped unread.
void Connection::note_dropped(Args words) {
  const Command* command = words.empty() ? nullptr : find_command(words[0]);
  if (command != nullptr && command->on_refused != nullptr) command->on_refused(words.from(1), session_);
}

bool Connection::refuse(Bytes error, const Envelope& envelope) {
  if (!answered()) return false;
  const Sending sending = guard_.sending_of(valid_command_in(envelope), envelope);
  if (error.starts_with("UNAVAILABLE")) guard_.note_unavailable(sending, !envelope.words.empty());
  note_refused(error, envelope);
  guard_.reply_with_error(sending, error, lone_reply_);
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
  const Transfer sent = guard_.send(out_, last_sent_);
  active_ |= sent.bytes > 0;
  socket_full_ = !out_.empty();
  if (sent.error != StreamError::kNone) hang_up();
}

void Connection::hang_up() {
  note_silence();
  writer_.note_closed();
  guard_.note_hang_up();
  socket_.reset();
  end_of_input_ = true;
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
  if (!reading_) silent_since_ = now();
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
  date_arrivals();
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
  guard_.tend(session_.memory.is_short());
  if (quiet_seconds_ == 1 || session_.memory.is_short()) {
    in_.trim();
    parser_.trim();
    read_bytes_ = kLeastReadBytes;
    wake_.soon();
  }
}

void Connection::stop() {
  stopped_at_ = stopped_at_.value_or(now());
  wake_.soon();
}

}  // namespace tessera::gateway
