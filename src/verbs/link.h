// One connection to a memory server, and the rounds of verbs that are sent on it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/working_set.h"
#include "verbs/cluster_clock.h"
#include "verbs/env.h"
#include "verbs/handshake.h"
#include "verbs/outbox.h"
#include "verbs/recent_minimum.h"
#include "verbs/wire.h"

namespace tessera {

class Round;

struct Traffic {
  uint64_t messages = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
};

class Link;

// Bytes that are left where they lie. They keep all of their buffer, so let go of them before a long wait.
struct Slice {
  Buffer owner;
  const char* data = nullptr;
};

// Queues verbs that should go just once in each message.
class StepHook : public ListHook {
 public:
  virtual void before_step() = 0;

 protected:
  ~StepHook() = default;
};

// What the links of one owner have in common. It sends their messages together, as a step.
class SendScheduler {
 public:
  SendScheduler(Env& on, Secret with_secret, Duration most_silence)
      : env(on), secret(std::move(with_secret)), silence(most_silence), timer_(on, [this] { take_step(); }) {}

  Env& env;
  Secret secret;
  Duration silence;  // How long a server that owes a reply may say nothing.
  // How long a step may wait for the replies to the last one. Replies trickle in, and each would otherwise
  // set off messages of its own.
  Duration lockstep{0};
  bool is_application = false;  // See wire::Proof.
  Traffic traffic;
  // In lockstep, this is fetched as the first replies to each step arrive.
  WorkingSet working_set;
  // Judges the bytes that a round has asked for with Round::fence(). No two messages have the same number.
  bool (*passes_fence)(Round& round, Bytes bytes, uint64_t message) = nullptr;

  // Returns an estimate of the cluster's Unix time at an instant of the monotonic clock. That clock
  // drifts, so an owner that keeps asking also has the servers' clocks read again every few seconds.
  int64_t cluster_ms(Time at) {
    if (at > next_clock_check_) check_clocks();
    return clock_.unix_ms(at);
  }
  const ClusterClock& clock() const { return clock_; }
  ClusterClock& clock() { return clock_; }
  // How many connections have opened. A copy of this process must open new ones before it can do anything.
  uint64_t connections_opened() const { return connections_opened_; }
  // The fault of this machine that stopped a connection, if none has opened since. Otherwise, kNone.
  LinkFault local_fault() const { return local_fault_; }

  // The quickest that any server has answered just lately, or zero if none has. When that is slow, the delay
  // lies in this machine or its network, and no server should be suspected for it.
  Duration common_delay(Time now) const { return common_delay_.is_stale(now) ? 0ns : common_delay_.get(); }

  // How many steps have left. Verbs that are queued now leave with the next.
  uint64_t step() const { return step_; }
  // Runs the timer just after that. It must last until then, or as long as this.
  void after_next_step(Timer& timer);
  // Calls the hook once, just before that. Its verbs precede the READs that end the messages.
  void before_next_step(StepHook& hook) {
    if (!hook.is_linked()) hooks_.push_back(hook);
  }
  // When the latest bytes arrived. For a step that they have set off, it can stand in for the clock.
  Time heard_at() const { return heard_at_; }
  // The owner replaces requests as they end. So its next few steps wait one turn, for the replacements.
  void expect_more() { yields_until_step_ = step_ + 3; }
  Signal failed{env};  // Notified when a link does.

 private:
  static constexpr Duration kBetweenClockChecks = 10s;
  friend class Link;
  void add(Link& link);
  void answered(Link& link);
  void take_step();
  MutableBytes room_for_replies();
  void check_clocks();
  void check_silence();

  List<Link> due_;
  List<Link> due_next_;  // In the step after that.
  List<StepHook> hooks_;
  Time heard_at_;
  uint64_t messages_heard_ = 0;
  uint64_t prefetched_step_ = 0;
  Timer* follower_ = nullptr;
  LinkFault local_fault_ = LinkFault::kNone;
  uint64_t step_ = 1;
  uint64_t yields_until_step_ = 0;
  bool yielded_ = false;
  uint32_t unanswered_ = 0;
  Time stepped_at_;
  // The links share one buffer, which stays cached. Not those of a whole thread: an update function may drive
  // another client while this is still being read.
  Buffer replies_;
  size_t replies_used_ = 0;  // A Slice may have kept some of these bytes.
  Timer timer_;
  RecentMinimum common_delay_{500ms};
  uint64_t connections_opened_ = 0;
  ClusterClock clock_{env};
  Time next_clock_check_ = env.now() + kBetweenClockChecks;
  std::vector<Link*> open_links_;
  // One timer serves all that have not failed. It is left to run out, so that a message need not move it.
  std::vector<Link*> links_;
  Time silence_check_at_;
  Timer silence_timer_{env, [this] { check_silence(); }};
};

// A link never reconnects, because memory is owned in the name of one connection. Verbs that are queued
// in one turn leave as one message. Its owner must keep it until `drained`, or destroy its rounds with it.
class Link final : StreamEvents, public ListHook {
 public:
  using Fault = LinkFault;

  // Adds verbs of its own to every message. Nobody else may use Round::read_last() on its link.
  class Escort {
   public:
    // `round` is null if nobody waits for the verb. A WRITE and a CAS are those that change memory.
    virtual void before_verb(Round* round, bool changes) = 0;
    virtual void before_last_read() = 0;
    // It comes before any round that waits for that READ ends.
    virtual void on_last_read(Bytes bytes) = 0;

   protected:
    ~Escort() = default;
  };

  // No verb is sent unless the server is at `incarnation`. 0 accepts any.
  Link(SendScheduler& sender, const std::string& address, uint64_t incarnation);
  // One that has failed without dialing.
  explicit Link(SendScheduler& sender) : Link(sender, 0) {}
  ~Link();

  bool failed() const { return fault_ != Fault::kNone; }
  bool open() const { return welcomed_ && !failed(); }
  bool drained() const {
    return failed() && !flush_timer_.armed() && next_reply_ == replies_.size() && last_reads_.empty();
  }
  Fault fault() const { return fault_; }
  // Valid once a round has succeeded.
  const wire::Welcome& welcome() const { return handshake_.welcome(); }
  // Whether the server has owed a reply, and said nothing, since before `time`.
  bool quiet_since(Time time) const { return is_awaited() && heard_at_ < time; }

  // How long the latest exchange took, or the present one if that is longer. It includes the owner's own
  // delay.
  Duration round_trip(Time now) const { return std::max(round_trip_, is_awaited() ? now - heard_at_ : 0ns); }
  // The quickest that the server has lately answered a message.
  Duration quickest_reply() const { return quickest_reply_.get(); }
  uint32_t resent_packets() const { return stream_ ? stream_->resent_packets() : 0; }
  // The latest message that has been answered in full.
  struct Exchange {
    Time sent;
    Duration took{0};
  };
  Exchange last_answered() const { return last_answered_; }
  // The age of the oldest that has not.
  Duration owed_for(Time now) const { return next_reply_ < replies_owed_ ? now - oldest_sent_ : 0ns; }
  // A place in the sequence of this link's verbs, for the two questions below.
  uint64_t verbs_queued() const { return verbs_forgotten_ + replies_.size(); }
  // Whether it failed before any verb from `place` on was answered.
  bool failed_before(uint64_t place) const { return failed() && verbs_answered_ <= place; }
  // Whether the server has also said that it applied none of them.
  bool cut_before(uint64_t place) const { return failed() && refused_from_ <= place; }

  void list_memory(WorkingSet& set) const;
  void set_escort(Escort* escort) { escort_ = escort; }

  // Verbs that nobody waits for. They leave with the next message. Bytes that lie in no `owner` are copied.
  void write(RegionOffset offset, Bytes bytes, const Buffer& owner = {});
  // The same, but it lengthens the last verb if that is such a WRITE, is unsent, and ends at `offset`.
  // Returns the verb's place. The link must have no escort.
  uint64_t write_on(RegionOffset offset, Bytes bytes, const Buffer& owner);
  void cas(RegionOffset offset, Word expected, Word desired);

  // Has the server's clock read, ahead of the verbs that follow, unless that was done a moment ago.
  void read_clock();

  // Sends what is queued at the end of this turn, or with another message but within `delay`.
  void flush() {
    if (!due_ && !failed()) sender_.add(*this);
  }
  void flush_within(Duration delay);
  // Unless this is zero, it leaves so long between messages while one is unanswered, and no step waits for
  // it.
  void set_spacing(Duration spacing) { spacing_ = spacing; }
  // Says that it will get a message in the step after the next. See Round::kOneStep.
  void announce_message() { announced_in_ = sender_.step_; }

  // Fails every round that waits on it, later in this turn.
  void close(Fault fault = Fault::kBroken);

 private:
  friend class Round;
  friend class SendScheduler;
  friend class VerbRun;
  enum class Kind : uint8_t {
    kCopied,
    kInPlace,
    kRun,       // The same, for all the verbs of a VerbRun.
    kLastRead,  // It serves the first few of `last_reads_`.
    kClock,
  };
  struct Reply {
    Round* round;
    void* into;  // A Slice, or else where the body is copied. Null discards it.
    uint32_t length;
    Kind kind = Kind::kCopied;
  };
  // One round's part of the READ that ends a message.
  struct LastRead {
    Round* round;
    char* into;  // It may be null.
    uint32_t offset;
    uint16_t length;
    bool is_fence = false;
    bool ends_message = false;
  };

  Link(SendScheduler& sender, uint64_t incarnation);

  [[gnu::always_inline]] void queue_header(wire::Verb verb, uint64_t offset, uint32_t length) {
    char* const header = out_.extend(sizeof(wire::VerbHeader));
    prefetch_beyond(header);
    wire::write_header(header, verb, offset, length);
  }
  [[gnu::always_inline]] void queue_cas_body(Word expected, Word desired) {
    char* body = out_.extend(2 * kWordBytes);
    for (const uint64_t half : {expected.low, expected.high, desired.low, desired.high})
      body = append(body, bytes_of(half));
  }
  // Field by field. A copy of a struct that was just built would wait for every earlier store to reach
  // memory.
  [[gnu::always_inline]] void queue(wire::Verb verb, uint64_t offset, uint32_t length, Reply reply) {
    queue_header(verb, offset, length);
    prefetch_beyond(&replies_.emplace_back(reply.round, reply.into, reply.length, reply.kind));
  }
  [[gnu::always_inline]] void queue_cas(RegionOffset offset, Word expected, Word desired, Reply reply) {
    queue(wire::Verb::kCas, offset, kWordBytes, reply);
    queue_cas_body(expected, desired);
  }
  void flush_after(Duration patience);
  void prefetch_rounds();
  void note_sent();
  void note_answers();
  void note_reply_time();
  bool keeps_its_spacing();
  void queue_last_read();
  void share_last_read(Bytes body);
  void on_readable() override;
  void on_writable() override;
  void leave_sender();
  void shake_hands();
  void deliver(Bytes bytes);
  char* rest_of_body() const;
  void count_received(size_t bytes);
  void heed_status_in_run();
  void finish_reply(const Buffer& buffer, Bytes body);
  void send();
  void on_flush_timer();
  bool is_awaited() const { return silent_at_ != Time::max(); }
  void watch_silence();
  void on_silence();

  SendScheduler& sender_;
  Escort* escort_ = nullptr;
  bool welcomed_ = false;
  Fault fault_ = Fault::kNone;
  uint64_t step_ = 0;  // That waits for this link's replies.
  uint64_t announced_in_ = 0;
  bool due_ = false;
  bool blocked_ = false;
  uint64_t refused_from_ = ~uint64_t{0};  // The first verb of which a notice of a cut says so.

  Outbox out_;

  PooledVector<Reply> replies_;
  size_t next_reply_ = 0;
  size_t replies_owed_ = 0;        // Up to here, the verbs have been given to the stream.
  uint64_t prefetched_until_ = 0;  // A place in the sequence of verbs.
  size_t received_ = 0;            // Of the next reply, with its status byte.

  PooledVector<LastRead> last_reads_;
  size_t next_last_read_ = 0;     // The first that has not been answered.
  size_t unsent_last_reads_ = 0;  // How many at the end have no verb yet.

  Buffer pieced_;  // A body that is not to be copied, and is arriving in pieces.

  // The last WRITE of write_on().
  struct OpenWrite {
    uint64_t place = ~uint64_t{0};
    RegionOffset offset{};
    uint32_t length = 0;
    size_t header_at = 0;  // In the outbox.
  } open_write_;

  uint64_t verbs_forgotten_ = 0;  // Answered, and no longer in `replies_`.
  uint64_t verbs_answered_ = 0;   // When the link failed.

  std::string address_;
  Time clock_asked_at_;
  bool clock_unsent_ = false;
  bool clock_unanswered_ = false;

  Time heard_at_;
  Time silent_at_ = Time::max();  // While it owes a reply: when it is given up, unless it is heard.
  Time owed_since_;
  Time oldest_sent_;  // Of the messages that are unanswered.
  struct Sent {
    uint64_t first_verb;
    Time at;
  };
  PooledVector<Sent> later_sent_;  // The others, the oldest first.
  Exchange last_answered_;
  Duration spacing_{0};
  Duration round_trip_{0};
  Duration longest_quiet_{0};  // Since it last owed nothing.
  // Old figures are forgotten, so that a path which has become longer is not taken for a queue for ever.
  RecentMinimum quickest_reply_{15s};
  Time flush_at_;
  Timer flush_timer_;
  Handshake handshake_;
  std::unique_ptr<Stream> stream_;
};

// Verbs to any servers, awaited together: one co_await is one round trip. It yields whether all were
// answered. A verb that was not may still be applied. A round must be awaited, and what it reads into or
// writes from must last until then. In place of a coroutine, then() can name a function to follow it.
class [[nodiscard]] Round {
 public:
  // A patience that waits only for a message which has been announced.
  static constexpr Duration kOneStep = 1us;

  Round() = default;
  // A round that rides on other traffic, and makes its own messages only after `patience`.
  explicit Round(Duration patience) { restart(patience); }
  Round(const Round&) = delete;
  Round& operator=(const Round&) = delete;

  void read(Link& link, RegionOffset offset, MutableBytes into) {
    const auto length = static_cast<uint32_t>(into.size());
    if (admit(link)) link.queue(wire::Verb::kRead, offset, length, {this, into.data(), length});
  }
  // A READ of a few bytes near the start of the region, which follows every other verb of the link's next
  // message. All such READs of one message share one verb.
  void read_last(Link& link, RegionOffset offset, MutableBytes into) {
    if (!admit(link)) return;
    link.last_reads_.emplace_back(this, into.data(), static_cast<uint32_t>(offset),
                                  static_cast<uint16_t>(into.size()));
    ++link.unsent_last_reads_;
  }
  // For the link's escort, which gets the word. A round waits for it once in each message.
  void await_last_read(Link& link, RegionOffset offset) {
    if (link.unsent_last_reads_ != 0 && link.last_reads_.back().round == this) return;
    // Rounds that shared one would end together, and a window of them would no longer slide.
    link.queue_last_read();
    ++waiting_;
    link.last_reads_.emplace_back(this, nullptr, static_cast<uint32_t>(offset), uint16_t{kWordBytes});
    ++link.unsent_last_reads_;
  }
  // The same kind of READ, whose bytes go to SendScheduler::passes_fence.
  [[gnu::always_inline]] void fence(Link& link, RegionOffset offset, uint16_t length) {
    passed_fence_ = false;
    if (!admit(link)) return;
    prefetch_beyond(
        &link.last_reads_.emplace_back(this, nullptr, static_cast<uint32_t>(offset), length, true));
    ++link.unsent_last_reads_;
  }
  bool passed_fence() const { return passed_fence_; }
  // The bytes stay where they arrive. `into` is left alone if they do not.
  [[gnu::always_inline]] void read_in_place(Link& link, RegionOffset offset, uint32_t length, Slice& into) {
    if (admit(link))
      link.queue(wire::Verb::kRead, offset, length, {this, &into, length, Link::Kind::kInPlace});
  }
  void write(Link& link, RegionOffset offset, Bytes bytes) {
    if (!admit(link, true)) return;
    link.queue(wire::Verb::kWrite, offset, static_cast<uint32_t>(bytes.size()), {this});
    link.out_.copy_or_borrow(bytes);
  }
  // The swap happened if `before` comes back as `expected`.
  void cas(Link& link, RegionOffset offset, Word expected, Word desired, Word& before) {
    if (admit(link, true))
      link.queue_cas(offset, expected, desired, {this, mutable_bytes_of(before).data(), kWordBytes});
  }
  void cut(Link& link, uint64_t connection) {
    if (admit(link)) link.queue(wire::Verb::kCut, connection, 0, {this});
  }
  // Waits for the link to open, and for the verbs before this one.
  void ping(Link& link) { read(link, RegionOffset{}, {}); }

  // Begins the next use of a round that has ended.
  void restart(Duration patience = {}) {
    patience_ = std::chrono::ceil<Patience>(std::clamp<Duration>(patience, 0ns, 1h));
    failed_ = false;
  }
  // Calls `next` once every verb has been answered or its link has failed, which may be at once. That may
  // destroy the round.
  void then(void (*next)(Round&)) {
    if (!pending()) return next(*this);
    follower_.next = next;
    follows_ = Follows::kFunction;
  }
  bool pending() const { return waiting_ != 0; }
  bool failed() const { return failed_; }

  bool await_ready() const noexcept { return waiting_ == 0; }
  void await_suspend(std::coroutine_handle<> waiter) noexcept {
    follower_.coroutine = waiter.address();
    follows_ = Follows::kCoroutine;
  }
  bool await_resume() const noexcept { return !failed_; }

 private:
  friend class Link;
  friend class VerbRun;
  // Counts one more verb, unless the link has failed.
  [[gnu::always_inline]] bool admit(Link& link, bool changes = false) {
    if (link.failed()) {
      failed_ = true;
      return false;
    }
    if (link.escort_ != nullptr) link.escort_->before_verb(this, changes);
    ++waiting_;
    if (!link.due_) link.flush_after(patience_);
    return true;
  }
  [[gnu::always_inline]] void answered() {
    if (--waiting_ != 0) return;
    const Follows follows = std::exchange(follows_, Follows::kNothing);
    if (follows == Follows::kFunction) return follower_.next(*this);
    if (follows == Follows::kCoroutine)
      resume_task(std::coroutine_handle<>::from_address(follower_.coroutine));
  }

  // A round is the head of each of a client's rows, and so is kept small.
  using Patience = std::chrono::duration<uint32_t, std::micro>;
  enum class Follows : uint8_t { kNothing, kFunction, kCoroutine };
  union {
    void (*next)(Round&);
    void* coroutine;
  } follower_{};
  Patience patience_{0};
  uint32_t waiting_ = 0;
  Follows follows_ = Follows::kNothing;
  bool failed_ = false;
  bool passed_fence_ = false;
};

}  // namespace tessera
