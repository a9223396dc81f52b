// One connection to a memory server, and the rounds of verbs that are sent on it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "verbs/env.h"
#include "verbs/outbox.h"
#include "verbs/wire.h"

namespace tessera {

class Round;

struct Traffic {
  uint64_t messages = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
};

class Link;

// Is shown the bytes of READs where they arrive. It may keep them by keeping the buffer that they lie in.
class ReplySink {
 public:
  virtual void on_reply(uint32_t ticket, const Buffer& buffer, Bytes bytes) = 0;

 protected:
  ~ReplySink() = default;
};

// What the links of one owner have in common. It sends their messages together, as a step.
class Dialing {
 public:
  Dialing(Env& on, std::string with_secret, Duration most_silence)
      : env(on), secret(std::move(with_secret)), silence(most_silence), timer_(on, [this] { take_step(); }) {}

  Env& env;
  std::string secret;
  Duration silence;  // How long a server that owes a reply may say nothing.
  // How long a step may wait for the replies to the last one. Replies trickle in, and each would otherwise
  // set off messages of its own.
  Duration lockstep{0};
  Traffic traffic;

  // How many steps have left. Verbs that are queued now leave with the next.
  uint64_t step() const { return step_; }
  // Runs the timer just after that. It must last until then, or as long as this.
  void after_next_step(Timer& timer);
  // The owner replaces requests as they end. So its next few steps wait one turn, for the replacements.
  void expect_more() { yields_until_step_ = step_ + 3; }
  Signal failed{env};  // Notified when a link does.

 private:
  friend class Link;
  void add(Link& link);
  void add_rider(Link& link);
  void answered(Link& link);
  void take_step();
  MutableBytes room_for_replies();

  List<Link> due_;
  List<Link> riders_;  // They go with any message of their own, or when nothing else is left.
  Timer* follower_ = nullptr;
  uint64_t step_ = 1;
  uint64_t yields_until_step_ = 0;
  bool yielded_ = false;
  uint32_t unanswered_ = 0;
  Time stepped_at_;
  // The links share one buffer, which stays cached. Not those of a whole thread: an update function may drive
  // another client while this is still being read.
  Buffer replies_;
  size_t replies_used_ = 0;  // A sink may have kept some of these bytes.
  Timer timer_;
};

// A link never reconnects, because memory is owned in the name of one connection. Verbs that are queued
// in one turn leave as one message. Its owner must keep it until `drained`, or destroy its rounds with it.
class Link final : StreamEvents, public ListHook {
 public:
  enum class Fault : uint8_t { kNone, kRefused, kBroken, kSilent, kWrongSecret, kWrongVersion, kRestarted };

  // No verb is sent unless the server is at `incarnation`. 0 accepts any.
  Link(Dialing& dialing, const std::string& address, uint64_t incarnation);
  // One that has failed without dialing.
  explicit Link(Dialing& dialing);

  bool failed() const { return fault_ != Fault::kNone; }
  bool open() const { return stage_ == Stage::kOpen && !failed(); }
  bool drained() const { return failed() && !flush_timer_.armed() && next_reply_ == replies_.size(); }
  Fault fault() const { return fault_; }
  // Valid once a round has succeeded.
  const wire::Welcome& welcome() const { return welcome_; }
  // Whether the server has owed a reply, and said nothing, since before `time`.
  bool quiet_since(Time time) const { return silence_timer_.armed() && heard_at_ < time; }

  // A place in the sequence of this link's verbs, for the two questions below.
  uint64_t verbs_queued() const { return verbs_forgotten_ + replies_.size(); }
  // Whether it failed before any verb from `place` on was answered.
  bool failed_before(uint64_t place) const { return failed() && verbs_answered_ <= place; }
  // Whether the server has also said that it applied none of them.
  bool cut_before(uint64_t place) const { return failed() && refused_from_ <= place; }

  // Verbs that nobody waits for. They leave with the next message. Bytes that lie in no `owner` are copied.
  void write(uint64_t offset, Bytes bytes, const Buffer& owner = {});
  void cas(uint64_t offset, Word expected, Word desired);

  // Sends what is queued at the end of this turn, or with another message but within `delay`.
  void flush() {
    if (!due_ && !failed()) dialing_.add(*this);
  }
  void flush_within(Duration delay);

  // Fails every round that waits on it, later in this turn.
  void close(Fault fault = Fault::kBroken);

 private:
  friend class Round;
  friend class Dialing;
  enum class Stage : uint8_t { kGreeting, kWelcome, kOpen };
  struct Reply {
    Round* round;
    char* into;  // Null discards the body.
    uint32_t length;
    uint32_t ticket = kNoTicket;  // With one, the body goes to the round's sink.
  };
  static constexpr uint32_t kNoTicket = ~uint32_t{0};

  // Field by field. A copy of a struct that was just built would wait for every earlier store to reach
  // memory.
  [[gnu::always_inline]] void queue(wire::Verb verb, uint64_t offset, uint32_t length, Reply reply) {
    wire::write_header(out_.extend(sizeof(wire::VerbHeader)), verb, offset, length);
    replies_.emplace_back(reply.round, reply.into, reply.length, reply.ticket);
  }
  [[gnu::always_inline]] void queue_cas(uint64_t offset, Word expected, Word desired, Reply reply) {
    queue(wire::Verb::kCas, offset, kWordBytes, reply);
    char* body = out_.extend(2 * kWordBytes);
    for (const uint64_t half : {expected.low, expected.high, desired.low, desired.high})
      body = append(body, bytes_of(half));
  }
  void flush_after(Duration patience);
  void on_readable() override;
  void on_writable() override;
  void shake_hands();
  void deliver(Bytes bytes);
  void count_received(size_t bytes);
  void finish_reply(const Buffer& buffer, Bytes body);
  void send();
  void on_flush_timer();
  void watch_silence();

  Dialing& dialing_;
  uint64_t incarnation_ = 0;
  Stage stage_ = Stage::kGreeting;
  Fault fault_ = Fault::kNone;
  uint64_t step_ = 0;  // That waits for this link's replies.
  bool due_ = false;
  bool blocked_ = false;
  uint64_t refused_from_ = ~uint64_t{0};  // The first verb of which a notice of a cut says so.

  Outbox out_;

  PooledVector<Reply> replies_;
  size_t next_reply_ = 0;
  size_t replies_owed_ = 0;  // Up to here, the verbs have been given to the stream.
  size_t received_ = 0;      // Of the next reply, with its status byte, or of a set-up message.

  Buffer pieced_;  // A body for a sink, which is arriving in pieces.

  uint64_t verbs_forgotten_ = 0;  // Answered, and no longer in `replies_`.
  uint64_t verbs_answered_ = 0;   // When the link failed.

  Time heard_at_;
  Time flush_at_;
  Timer flush_timer_;
  Timer silence_timer_;
  wire::Greeting greeting_;
  wire::Nonce nonce_{};
  wire::Welcome welcome_;
  std::unique_ptr<Stream> stream_;
};

const char* describe(Link::Fault fault);

// Verbs to any servers, awaited together: one co_await is one round trip. It yields whether all were
// answered. A verb that was not may still be applied. A round must be awaited, and what it reads into or
// writes from must last until then.
class [[nodiscard]] Round {
 public:
  Round() = default;
  // A round that rides on other traffic, and makes its own messages only after `patience`.
  explicit Round(Duration patience) : patience_(patience) {}
  explicit Round(ReplySink& sink) : sink_(&sink) {}
  // A patience that lasts until the owner's other rounds are over. It needs no timer.
  static constexpr Duration kUntilIdle{-1};
  Round(const Round&) = delete;
  Round& operator=(const Round&) = delete;

  void read(Link& link, uint64_t offset, MutableBytes into) {
    const auto length = static_cast<uint32_t>(into.size());
    if (admit(link)) link.queue(wire::Verb::kRead, offset, length, {this, into.data(), length});
  }
  // For a round that has a sink.
  void read_in_place(Link& link, uint64_t offset, uint32_t length, uint32_t ticket) {
    if (admit(link)) link.queue(wire::Verb::kRead, offset, length, {this, nullptr, length, ticket});
  }
  void write(Link& link, uint64_t offset, Bytes bytes) {
    if (!admit(link)) return;
    link.queue(wire::Verb::kWrite, offset, static_cast<uint32_t>(bytes.size()), {this});
    link.out_.copy_or_borrow(bytes);
  }
  // The swap happened if `before` comes back as `expected`.
  void cas(Link& link, uint64_t offset, Word expected, Word desired, Word& before) {
    if (admit(link))
      link.queue_cas(offset, expected, desired, {this, mutable_bytes_of(before).data(), kWordBytes});
  }
  void cut(Link& link, uint64_t connection) {
    if (admit(link)) link.queue(wire::Verb::kCut, connection, 0, {this});
  }
  // Waits for the link to open, and for the verbs before this one.
  void ping(Link& link) { read(link, 0, {}); }

  bool await_ready() const noexcept { return waiting_ == 0; }
  void await_suspend(std::coroutine_handle<> waiter) noexcept { waiter_ = waiter; }
  bool await_resume() const noexcept { return !failed_; }

 private:
  friend class Link;
  // Counts one more verb, unless the link has failed.
  [[gnu::always_inline]] bool admit(Link& link) {
    if (link.failed()) {
      failed_ = true;
      return false;
    }
    ++waiting_;
    if (!link.due_) link.flush_after(patience_);
    return true;
  }
  void answered() {
    if (--waiting_ == 0 && waiter_) std::exchange(waiter_, {}).resume();
  }

  std::coroutine_handle<> waiter_;
  ReplySink* sink_ = nullptr;
  Duration patience_{0};
  uint32_t waiting_ = 0;
  bool failed_ = false;
};

}  // namespace tessera
