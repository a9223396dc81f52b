#include "gateway/connection.h"

#include "gateway/text.h"

namespace tessera::gateway {
namespace {

constexpr Limits kLimits{.word_bytes = TESSERA_MAX_VALUE_BYTES, .command_bytes = 64 * kMiB, .words = kMiB};
constexpr Limits kAnonymousLimits{.word_bytes = 16 * kKiB, .command_bytes = 16 * kKiB, .words = 16};

constexpr size_t kLeastReadBytes = 16 * kKiB;
constexpr size_t kMostReadBytes = 256 * kKiB;
// No further command starts while this much is unsent.
constexpr size_t kOutputBytes = 8 * kMiB;
// Many clients send a whole pipeline before they read a reply. If the gateway stopped reading as soon as its
// output was full, each side would wait for the other.
constexpr size_t kBacklogBytes = 64 * kMiB;
// What a connection may hold when the gateway is short of memory, or before it has authenticated.
constexpr size_t kScantBytes = kMaxInlineBytes;

// Replies to commands that came together leave together, unless they are large or one is slow.
constexpr size_t kSendBytes = 64 * kKiB;
constexpr Duration kLinger = 1ms;

constexpr unsigned kAnonymousSeconds = 10;
constexpr unsigned kStuckSeconds = 60;

// Any web page can make a browser post to a loopback port, and the body would run as inline commands.
bool is_http(Bytes first_word) { return is(first_word, "post") || is(first_word, "host:"); }

}  // namespace

Connection::Connection(net::Loop& loop, net::Descriptor socket, Backend& backend, Shared& shared, uint64_t id,
                       std::function<void()> on_end)
    : session_(backend, shared, id),
      on_end_(std::move(on_end)),
      wake_(loop, [this] { pump(); }),
      linger_(loop, [this] { on_writable(); }),
      pipeline_(session_, wake_),
      read_bytes_(kLeastReadBytes),
      stream_(loop.adopt(std::move(socket), *this)) {}

Connection::~Connection() { account(0); }

void Connection::on_readable() {
  const MutableBytes room = in_.room(read_bytes_).first(read_bytes_);
  const Transfer received = stream_->receive(room);
  in_.commit(received.bytes);
  pipeline_.note_arrival();
  active_ = true;
  socket_drained_ = received.bytes < room.size();
  if (!socket_drained_ && session_.authenticated) read_bytes_ = std::min(2 * read_bytes_, kMostReadBytes);
  // Commands that have arrived still run: a client may close its side and wait for the replies.
  session_.end_of_input |= received.error != StreamError::kNone;
  wake_.soon();
}

void Connection::on_writable() {
  socket_full_ = false;
  send();
  wake_.soon();
}

void Connection::pump() {
  pipeline_.retire(out_);
  start_commands();
  if (out_.size() >= kSendBytes || !pipeline_.in_mid_batch()) {
    const bool was_full = output_full();
    send();
    if (was_full && !output_full()) wake_.soon();
  } else if (!out_.empty() && !linger_.armed()) {
    linger_.after(kLinger);
  }
  if (starved_ && socket_drained_) session_.channel.caught_up();
  if (session_.shared.short_of_memory()) {
    in_.trim();
    out_.trim();
  }
  control_reading();
  account(in_.capacity() + out_.capacity() + pipeline_.held_bytes() + session_.transaction.queued_bytes);

  const bool no_more =
      session_.quitting || (starved_ && (session_.end_of_input || (stopping_ && socket_drained_)));
  if (no_more && idle() && out_.empty()) std::exchange(on_end_, {})();
}

void Connection::start_commands() {
  uint64_t started = 0;
  starved_ = false;
  while (!session_.quitting && jobs_.empty() && !output_full()) {
    const Parser::Step step = parser_.parse(in_.bytes(), session_.authenticated ? kLimits : kAnonymousLimits);
    if (step.kind == Parser::Kind::kIncomplete) {
      if (in_.size() > kScantBytes && session_.shared.short_of_memory() &&
          parser_.abandon("TRYAGAIN not applied: the gateway has no memory for so large a command")) {
        continue;
      }
      starved_ = true;
      break;
    }
    if (!take(step)) break;
    started += step.kind == Parser::Kind::kCommand ? 1 : 0;
    in_.drop(step.bytes);
    parser_.next();
    resolved_ = nullptr;
  }
  if (started > 0) session_.shared.commands.fetch_add(started, std::memory_order_relaxed);
}

bool Connection::take(const Parser::Step& step) {
  if (step.kind == Parser::Kind::kCommand) return dispatch(parser_.args(in_.bytes()));
  if (step.kind == Parser::Kind::kNothing) return true;
  if (!refuse(step.error)) return false;
  if (step.kind == Parser::Kind::kMalformed) {
    ++session_.shared.protocol_errors;
    session_.quitting = true;
  }
  return true;
}

bool Connection::dispatch(Args words) {
  if (resolved_ == nullptr) {
    try {
      resolved_ = &resolve(words);
    } catch (const Refusal& refusal) {
      if (is_http(words[0]))
        return take({Parser::Kind::kMalformed, 0, "ERR Protocol error: this is not an HTTP server"});
      return refuse(refusal.what());
    }
  }
  const Command& command = *resolved_;
  if (!session_.authenticated && !command.before_auth) return refuse("NOAUTH Authentication required.");
  const bool queued = session_.transaction.open && !command.steers_transaction;
  if (!queued && command.on_cell() != nullptr) return pipeline_.start(command, words.from(1));
  if (!idle()) return false;

  lone_reply_.switch_to(session_.protocol);
  try {
    if (queued) {
      session_.transaction.queue(command, words.from(1));
      lone_reply_.status("QUEUED");
    } else if (command.job != nullptr) {
      jobs_.spawn(run_job(command.job(words.from(1), session_, lone_reply_)));
    } else {
      command.local(words.from(1), session_, lone_reply_);
    }
  } catch (const Refusal& refusal) {
    session_.transaction.spoiled |= queued;
    lone_reply_.error(refusal.what());
  }
  out_.append(std::exchange(lone_text_, {}));
  return true;
}

Task<> Connection::run_job(Task<> job) {
  co_await job;
  out_.append(std::exchange(lone_text_, {}));
  wake_.soon();
}

bool Connection::refuse(Bytes error) {
  if (!idle()) return false;
  session_.transaction.spoiled |= session_.transaction.open;
  lone_reply_.error(error);
  out_.append(std::exchange(lone_text_, {}));
  return true;
}

bool Connection::output_full() const {
  if (out_.size() < kScantBytes) return false;
  return out_.size() >= kOutputBytes || !session_.authenticated || session_.shared.short_of_memory();
}

void Connection::send() {
  linger_.cancel();
  if (!stream_) out_.drop(out_.size());
  if (out_.empty() || socket_full_) return;
  const Bytes unsent = out_.bytes();
  const Transfer sent = stream_->send({&unsent, 1});
  out_.drop(sent.bytes);
  active_ |= sent.bytes > 0;
  socket_full_ = !out_.empty();
  if (sent.error != StreamError::kNone) hang_up();
}

void Connection::hang_up() {
  stream_.reset();
  session_.end_of_input = true;
  out_.drop(out_.size());
  wake_.soon();
}

void Connection::control_reading() {
  size_t ahead = socket_full_ ? kBacklogBytes : kMostReadBytes;
  if (!session_.authenticated || session_.shared.short_of_memory()) ahead = kScantBytes;
  const bool reading = !session_.end_of_input && !session_.quitting && (starved_ || in_.size() < ahead);
  if (!reading) socket_drained_ = false;
  if (stream_) stream_->set_reading(reading);
}

void Connection::account(size_t bytes) {
  // In coarse steps, so that threads seldom touch the shared count.
  const size_t rounded = bytes / kScantBytes * kScantBytes;
  if (rounded != accounted_bytes_)
    session_.shared.buffer_bytes += rounded - std::exchange(accounted_bytes_, rounded);
}

void Connection::tend() {
  quiet_seconds_ = std::exchange(active_, false) || !idle() ? 0 : quiet_seconds_ + 1;
  anonymous_seconds_ = session_.authenticated ? 0 : anonymous_seconds_ + 1;
  const bool stuck = quiet_seconds_ > kStuckSeconds && (!out_.empty() || in_.size() > kScantBytes);
  if (stuck || anonymous_seconds_ > kAnonymousSeconds) {
    session_.quitting = true;
    hang_up();
  }
  if (quiet_seconds_ == 1 || session_.shared.short_of_memory()) {
    in_.trim();
    out_.trim();
    parser_.trim();
    read_bytes_ = kLeastReadBytes;
    wake_.soon();
  }
}

void Connection::stop() {
  stopping_ = true;
  session_.channel.close();
  wake_.soon();
}

}  // namespace tessera::gateway
