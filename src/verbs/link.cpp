#include "verbs/link.h"

#include <algorithm>

#include "verbs/verb_run.h"

namespace tessera {
namespace {

constexpr size_t kDirectReceiveBytes = 32 * kKiB;
// A message costs little beside so many bytes, so they do not wait a step to share one. See
// journal/time-at-the-peak.md.
constexpr size_t kWorthAMessage = 64 * kKiB;
constexpr size_t kReplyBufferBytes = 255 * kKiB;
// An owner that is slower than this may not turn its loop again until its next frame.
constexpr Duration kPromptTurn = 2ms;
constexpr Duration kBetweenClockReads = 500ms;

// Most are one word, which needs no call.
void copy_body(char* to, Bytes body) {
  body.size() == kWordBytes ? std::memcpy(to, body.data(), kWordBytes)
                            : std::memcpy(to, body.data(), body.size());
}

}  // namespace

Link::Link(SendScheduler& sender, uint64_t incarnation)
    : sender_(sender),
      fault_(Fault::kBroken),
      flush_timer_(sender.env, [this] { on_flush_timer(); }),
      handshake_(sender.env, sender.secret, incarnation, sender.is_application) {}

Link::Link(SendScheduler& sender, const std::string& address, uint64_t incarnation)
    : Link(sender, incarnation) {
  fault_ = Fault::kNone;
  address_ = address;
  sender.links_.push_back(this);
  stream_ = sender.env.connect(address, *this);
  watch_silence();
}

Link::~Link() {
  if (!failed()) std::erase(sender_.links_, this);
  if (open()) leave_sender();
}

void Link::list_memory(WorkingSet& set) const {
  set.add(this, reinterpret_cast<const char*>(&handshake_) - reinterpret_cast<const char*>(this));
  set.add(&stream_);
  set.add(stream_.get(), 128);
  set.add(replies_.data(), 128);
}

void Link::leave_sender() {
  std::erase(sender_.open_links_, this);
  sender_.clock_.disconnect(address_);
  std::erase_if(sender_.env.connections, [&](const Env::Connection& each) {
    return each.incarnation == welcome().incarnation && each.number == welcome().connection;
  });
}

void SendScheduler::check_clocks() {
  next_clock_check_ = env.now() + kBetweenClockChecks;
  for (Link* link : open_links_) link->read_clock();
}

void Link::read_clock() {
  // A link that is still opening gets the time with its welcome, but that may take long.
  if (failed() || clock_unanswered_ || (open() && sender_.env.now() < clock_asked_at_ + kBetweenClockReads))
    return;
  clock_unsent_ = clock_unanswered_ = true;
  queue(wire::Verb::kRead, wire::kClockAt, sizeof(int64_t),
        {.length = sizeof(int64_t), .kind = Kind::kClock});
}

void Link::write(RegionOffset offset, Bytes bytes, const Buffer& owner) {
  if (failed()) return;
  if (escort_ != nullptr) escort_->before_verb(nullptr, true);
  queue(wire::Verb::kWrite, offset, static_cast<uint32_t>(bytes.size()), {});
  owner ? out_.copy_or_borrow(bytes, owner) : out_.copy(bytes);
}

uint64_t Link::write_on(RegionOffset offset, Bytes bytes, const Buffer& owner) {
  constexpr uint32_t kLongestMerged = 256 * kKiB;
  OpenWrite& last = open_write_;
  if (!failed() && replies_owed_ < replies_.size() && last.place + 1 == verbs_queued() &&
      last.offset + last.length == offset && last.length + bytes.size() <= kLongestMerged) {
    out_.copy_or_borrow(bytes, owner);
    last.length += static_cast<uint32_t>(bytes.size());
    wire::write_header(out_.at(last.header_at), wire::Verb::kWrite, last.offset, last.length);
  } else {
    last = {verbs_queued(), offset, static_cast<uint32_t>(bytes.size()), out_.position()};
    write(offset, bytes, owner);
  }
  return last.place;
}

void Link::cas(RegionOffset offset, Word expected, Word desired) {
  if (failed()) return;
  if (escort_ != nullptr) escort_->before_verb(nullptr, true);
  queue_cas(offset, expected, desired, {.length = kWordBytes});
}

void Link::flush_after(Duration patience) {
  if (patience > Round::kOneStep) return flush_within(patience);
  if (patience == Duration::zero() || announced_in_ != sender_.step_ || sender_.due_.empty() ||
      out_.size() >= kWorthAMessage)
    return flush();
  if (!is_linked()) sender_.due_next_.push_back(*this);
}

void SendScheduler::add(Link& link) {
  if (link.replies_.capacity() > 0) pool::prefetch(link.replies_.data() + link.replies_.size(), 256);
  link.flush_timer_.cancel();
  link.unlink();
  link.due_ = true;
  due_.push_back(link);
  if (!timer_.armed() || lockstep == Duration::zero()) timer_.at_turn_end();
}

void SendScheduler::after_next_step(Timer& timer) {
  follower_ = &timer;
  if (!timer_.armed()) timer_.at_turn_end();
}

void SendScheduler::answered(Link& link) {
  if (std::exchange(link.step_, 0) == step_ && --unanswered_ == 0 && timer_.armed()) timer_.at_turn_end();
}

void SendScheduler::take_step() {
  if (lockstep > Duration::zero()) {
    const Time now = env.now();
    if (unanswered_ > 0 && now < stepped_at_ + lockstep) return timer_.at(stepped_at_ + lockstep);
    const bool prompt = now - stepped_at_ < kPromptTurn;
    if (step_ < yields_until_step_ && prompt && !std::exchange(yielded_, true)) return timer_.at(now);
    stepped_at_ = now;
  }
  while (!hooks_.empty()) {
    StepHook& hook = hooks_.front();
    hooks_.pop_front();
    hook.before_step();
  }
  yielded_ = false;
  ++step_;
  unanswered_ = 0;
  while (!due_.empty()) {
    Link& link = due_.front();
    due_.pop_front();
    link.due_ = false;
    if (link.spacing_ > 0ns && link.keeps_its_spacing()) continue;
    link.queue_last_read();
    if (!link.open() || link.blocked_ || link.out_.empty()) continue;
    if (link.spacing_ == 0ns) {
      link.step_ = step_;
      ++unanswered_;
    }
    link.send();
  }
  while (!due_next_.empty()) {
    Link& link = due_next_.front();
    due_next_.pop_front();
    link.flush();
  }
  if (follower_ != nullptr) std::exchange(follower_, nullptr)->soon();
}

MutableBytes SendScheduler::room_for_replies() {
  if (!replies_ || (replies_.shared() && replies_used_ > kReplyBufferBytes / 8 * 7))
    replies_ = Buffer(kReplyBufferBytes);
  if (!replies_.shared()) replies_used_ = 0;
  return replies_.writable().subspan(replies_used_);
}

void Link::flush_within(Duration delay) {
  if (due_ || failed()) return;
  const Time time = sender_.env.now() + delay;
  if (flush_timer_.armed() && flush_at_ <= time) return;
  flush_at_ = time;
  flush_timer_.at(time);
}

// Outside a batch nothing is held, so neither are the last words of an owner that is closing.
bool Link::keeps_its_spacing() {
  if (next_reply_ == replies_owed_ || sender_.lockstep == 0ns) return false;
  const Duration early =
      (later_sent_.empty() ? oldest_sent_ : later_sent_.back().at) + spacing_ - sender_.env.now();
  if (early > 0ns) flush_within(early);
  return early > 0ns;
}

void Link::close(Fault fault) {
  if (failed()) return;
  if (welcomed_) leave_sender();
  std::erase(sender_.links_, this);
  fault_ = fault;
  if (is_local(fault)) sender_.local_fault_ = fault;
  verbs_answered_ = verbs_forgotten_ + next_reply_;
  sender_.answered(*this);
  stream_.reset();
  silent_at_ = Time::max();
  flush_timer_.soon();
  sender_.failed.notify();
}

void Link::on_flush_timer() {
  if (!failed()) return flush();
  out_.clear();
  // The last reply stays listed until its waiter has run, so that nobody takes the link for drained.
  for (; next_reply_ < replies_.size(); ++next_reply_) {
    if (Round* round = replies_[next_reply_].round) {
      round->failed_ = true;
      round->answered();
    }
  }
  for (; next_last_read_ < last_reads_.size(); ++next_last_read_) {
    last_reads_[next_last_read_].round->failed_ = true;
    last_reads_[next_last_read_].round->answered();
  }
  last_reads_.clear();
}

void Link::queue_last_read() {
  if (unsent_last_reads_ == 0 || failed()) return;
  if (escort_ != nullptr) escort_->before_last_read();
  uint32_t begin = ~uint32_t{0};
  uint32_t end = 0;
  const std::span sharers = std::span(last_reads_).last(std::exchange(unsent_last_reads_, 0));
  for (const LastRead& read : sharers) {
    begin = std::min(begin, read.offset);
    end = std::max(end, read.offset + read.length);
  }
  for (LastRead& read : sharers) read.offset -= begin;
  sharers.back().ends_message = true;
  queue(wire::Verb::kRead, begin, end - begin, {.length = end - begin, .kind = Kind::kLastRead});
}

void Link::share_last_read(Bytes body) {
  if (escort_ != nullptr) escort_->on_last_read(body);
  const uint64_t message = ++sender_.messages_heard_;
  // A round that ends here may add to the list, and so move it.
  for (bool more = true; more;) {
    const LastRead read = last_reads_[next_last_read_++];
    const Bytes part(body.data() + read.offset, read.length);
    if (read.is_fence) read.round->passed_fence_ = sender_.passes_fence(*read.round, part, message);
    if (read.into != nullptr) copy_body(read.into, part);
    more = !read.ends_message;
    read.round->answered();
  }
  last_reads_.erase(last_reads_.begin(),
                    last_reads_.begin() + static_cast<ptrdiff_t>(std::exchange(next_last_read_, 0)));
}

void Link::watch_silence() {
  heard_at_ = sender_.env.now();
  silent_at_ = heard_at_ + sender_.silence;
  if (!sender_.silence_timer_.armed() || silent_at_ < sender_.silence_check_at_)
    sender_.silence_timer_.at(sender_.silence_check_at_ = silent_at_);
}

void SendScheduler::check_silence() {
  const auto first = std::ranges::min_element(links_, {}, &Link::silent_at_);
  if (first == links_.end() || !(*first)->is_awaited()) return;
  Link& link = **first;
  silence_check_at_ = link.silent_at_;
  if (env.now() < link.silent_at_) return silence_timer_.at(link.silent_at_);
  silence_timer_.soon();
  link.silent_at_ = Time::max();
  link.on_silence();
}

// The owner may have been paused or busy itself, and not have looked at its sockets since the reply came.
void Link::on_silence() {
  const auto progress = [this] {
    return std::tuple(welcomed_, handshake_.asked_at(), sender_.traffic.bytes_received,
                      sender_.traffic.bytes_sent);
  };
  const auto before = progress();
  on_readable();
  if (!failed() && blocked_ && progress() == before) on_writable();
  if (progress() == before) close(Fault::kSilent);
}

void Link::on_writable() {
  blocked_ = false;
  if (!welcomed_) return;
  watch_silence();
  send();
}

void Link::note_sent() {
  if (!is_awaited()) {
    watch_silence();
    oldest_sent_ = owed_since_ = heard_at_;
  } else if (next_reply_ == replies_owed_) {
    oldest_sent_ = sender_.env.now();
  } else if (replies_owed_ < replies_.size()) {
    later_sent_.emplace_back(verbs_forgotten_ + replies_owed_, sender_.env.now());
  }
  replies_owed_ = replies_.size();
}

void Link::note_answers() {
  const auto unreached =
      std::ranges::upper_bound(later_sent_, verbs_forgotten_ + next_reply_, {}, &Sent::first_verb);
  for (auto next = later_sent_.begin(); next != unreached; ++next) {
    last_answered_ = {oldest_sent_, sender_.heard_at_ - oldest_sent_};
    oldest_sent_ = next->at;
  }
  later_sent_.erase(later_sent_.begin(), unreached);
  if (next_reply_ == replies_owed_) last_answered_ = {oldest_sent_, sender_.heard_at_ - oldest_sent_};
}

void Link::send() {
  if (out_.empty()) return;
  if (std::exchange(clock_unsent_, false)) clock_asked_at_ = sender_.env.now();
  note_sent();
  while (!out_.empty() && !blocked_) {
    const Transfer sent = out_.send_some(*stream_, blocked_);
    if (sent.error != StreamError::kNone) {
      // Reading meets the error too, but only after the replies that have arrived and any notice of a cut.
      blocked_ = true;
      return;
    }
    ++sender_.traffic.messages;
    sender_.traffic.bytes_sent += sent.bytes;
  }
}

void Link::on_readable() {
  if (sender_.lockstep > 0ns && std::exchange(sender_.prefetched_step_, sender_.step_) != sender_.step_)
    sender_.working_set.prefetch();
  if (!welcomed_) return shake_hands();

  if (prefetched_until_ < verbs_forgotten_ + replies_owed_) prefetch_rounds();
  MutableBytes into = sender_.room_for_replies();
  bool direct = false;
  if (received_ > 0) {
    const Reply& reply = replies_[next_reply_];
    const size_t left = reply.length + 1 - received_;
    direct = left >= kDirectReceiveBytes;
    if (direct) into = {rest_of_body(), left};
  }
  const Transfer got = stream_->receive(into);
  if (got.error != StreamError::kNone) return close(fault_of(got.error));
  if (got.bytes == 0) return;
  sender_.heard_at_ = sender_.env.now();
  sender_.traffic.bytes_received += got.bytes;
  if (!direct) sender_.replies_used_ += got.bytes;
  direct ? count_received(got.bytes) : deliver({into.data(), got.bytes});
  if (failed()) return;

  note_answers();
  if (next_reply_ < replies_owed_) {
    const Time heard_before = heard_at_;
    watch_silence();
    longest_quiet_ = std::max(longest_quiet_, heard_at_ - heard_before);
  } else {
    note_reply_time();
    silent_at_ = Time::max();
    sender_.answered(*this);
  }
  if (next_reply_ * 2 >= replies_.size()) {
    replies_.erase(replies_.begin(), replies_.begin() + static_cast<ptrdiff_t>(next_reply_));
    verbs_forgotten_ += next_reply_;
    replies_owed_ -= std::exchange(next_reply_, 0);
  }
}

void Link::note_reply_time() {
  const Time now = sender_.heard_at_;
  const Duration quiet = std::max(std::exchange(longest_quiet_, 0ns), now - heard_at_);
  // The steps that the replies have set off may have run a user's function, for which rivals must allow.
  round_trip_ = std::max(quiet, sender_.env.now() - heard_at_);
  quickest_reply_.note(now, now - owed_since_);
  sender_.common_delay_.note(now, now - owed_since_);
}

// A thread that has slept often wakes on another core, with cold caches. A round is usually the head of a
// row, whose next two lines its step needs too.
void Link::prefetch_rounds() {
  constexpr size_t kMostAtOnce = 1024;
  const size_t first =
      std::max<uint64_t>(prefetched_until_, verbs_forgotten_ + next_reply_) - verbs_forgotten_;
  const std::span owed = std::span(replies_).subspan(first, std::min(replies_owed_ - first, kMostAtOnce));
  prefetched_until_ = verbs_forgotten_ + first + owed.size();
  pool::prefetch(last_reads_.data(), std::min(last_reads_.size(), kMostAtOnce) * sizeof(LastRead));
  pool::prefetch(owed.data(), owed.size_bytes());
  for (const Round* last = nullptr; const Reply& reply : owed) {
    if (reply.round == nullptr || std::exchange(last, reply.round) == reply.round) continue;
    pool::prefetch(reply.round, 192);
    __builtin_prefetch(reply.into, 1);
  }
}

void Link::deliver(Bytes bytes) {
  while (!bytes.empty() && !failed()) {
    if (received_ == 0) {
      if (next_reply_ == replies_owed_ || bytes.front() != static_cast<char>(wire::Reply::kOk)) {
        const uint64_t answered = verbs_forgotten_ + next_reply_;
        if (bytes.front() == static_cast<char>(wire::Reply::kCut)) refused_from_ = answered;
        if (bytes.front() == static_cast<char>(wire::Reply::kCutInWrite)) refused_from_ = answered + 1;
        return close();
      }
      bytes.remove_prefix(1);
      const Reply& reply = replies_[next_reply_];
      if (reply.length <= bytes.size()) {
        const Bytes body(bytes.data(), reply.length);
        bytes.remove_prefix(body.size());
        if (reply.kind == Kind::kCopied && reply.into != nullptr)
          copy_body(static_cast<char*>(reply.into), body);
        finish_reply(sender_.replies_, body);
        continue;
      }
      received_ = 1;
      if (reply.kind != Kind::kCopied) pieced_ = Buffer(reply.length);
    }
    const Reply& reply = replies_[next_reply_];
    const size_t count = std::min<size_t>(bytes.size(), reply.length + 1 - received_);
    if (char* const rest = rest_of_body()) std::memcpy(rest, bytes.data(), count);
    bytes.remove_prefix(count);
    count_received(count);
  }
}

// Where the next bytes go of a body that has begun to arrive. Null discards them.
char* Link::rest_of_body() const {
  char* const body = pieced_ ? pieced_.data() : static_cast<char*>(replies_[next_reply_].into);
  return body != nullptr ? body + received_ - 1 : nullptr;
}

// Nothing follows any status but kOk, so a run that has one stays incomplete, and ends with it.
void Link::heed_status_in_run() {
  const auto& run = static_cast<const VerbRun&>(*static_cast<const Slice*>(replies_[next_reply_].into));
  if (!run.ends_with_status(received_ - 1)) return;
  const auto status = static_cast<wire::Reply>(rest_of_body()[-1]);
  if (status == wire::Reply::kCut) refused_from_ = verbs_forgotten_ + next_reply_ + 1;
  if (status != wire::Reply::kOk) close();
}

inline void Link::count_received(size_t bytes) {
  received_ += bytes;
  if (received_ <= replies_[next_reply_].length) {
    if (replies_[next_reply_].kind == Kind::kRun) heed_status_in_run();
    return;
  }
  received_ = 0;
  const Buffer pieced = std::move(pieced_);
  finish_reply(pieced, pieced ? pieced.bytes() : Bytes());
}

[[gnu::always_inline]] inline void Link::finish_reply(const Buffer& buffer, Bytes body) {
  const Reply reply = replies_[next_reply_++];
  if (reply.kind == Kind::kLastRead) return share_last_read(body);
  if (reply.kind == Kind::kClock) {
    clock_unanswered_ = false;
    return sender_.clock_.note(address_, clock_asked_at_, load<int64_t>(body.data()));
  }
  if (reply.kind != Kind::kCopied) *static_cast<Slice*>(reply.into) = {buffer, body.data()};
  // The waiter may close this link, whose flush timer then keeps it from counting as drained.
  if (reply.round != nullptr) reply.round->answered();
}

void Link::shake_hands() {
  const std::optional<Fault> outcome = handshake_.advance(stream_);
  if (!outcome) return watch_silence();
  if (*outcome != Fault::kNone) return close(*outcome);
  // A client that meets a server under overload would otherwise take its queue for distance. Behind a relay,
  // though, the kernel knows only the distance to that.
  if (const auto round_trip = stream_->network_round_trip(); round_trip && welcome().direct != 0)
    quickest_reply_.note(sender_.env.now(), *round_trip);
  welcomed_ = true;
  ++sender_.connections_opened_;
  sender_.local_fault_ = Fault::kNone;
  sender_.clock_.connect(address_, welcome().incarnation, welcome().machine);
  sender_.open_links_.push_back(this);
  sender_.env.connections.push_back({welcome().incarnation, welcome().connection});
  clock_asked_at_ = handshake_.asked_at();
  sender_.clock_.note(address_, clock_asked_at_, welcome().wall_ms);
  silent_at_ = Time::max();
  flush();
}

}  // namespace tessera
