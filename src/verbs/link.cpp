#include "verbs/link.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr size_t kDirectReceiveBytes = 32 * kKiB;
constexpr size_t kReplyBufferBytes = 255 * kKiB;
// An owner that is slower than this may not turn its loop again until its next frame.
constexpr Duration kPromptTurn = 2ms;

Link::Fault fault_of(StreamError error) {
  return error == StreamError::kRefused ? Link::Fault::kRefused : Link::Fault::kBroken;
}

// Most are one word, which needs no call.
void copy_body(char* to, Bytes body) {
  body.size() == kWordBytes ? std::memcpy(to, body.data(), kWordBytes)
                            : std::memcpy(to, body.data(), body.size());
}

}  // namespace

const char* describe(Link::Fault fault) {
  switch (fault) {
    case Link::Fault::kNone:
      return "connected";
    case Link::Fault::kRefused:
      return "connection refused";
    case Link::Fault::kBroken:
      return "connection broken";
    case Link::Fault::kSilent:
      return "no answer";
    case Link::Fault::kWrongSecret:
      return "wrong secret";
    case Link::Fault::kWrongVersion:
      return "not a memory server of this wire version";
    case Link::Fault::kRestarted:
      return "restarted";
  }
  return "";
}

Link::Link(Dialing& dialing)
    : dialing_(dialing),
      fault_(Fault::kBroken),
      flush_timer_(dialing.env, [this] { on_flush_timer(); }),
      silence_timer_(dialing.env, [this] { close(Fault::kSilent); }) {}

Link::Link(Dialing& dialing, const std::string& address, uint64_t incarnation) : Link(dialing) {
  incarnation_ = incarnation;
  fault_ = Fault::kNone;
  stream_ = dialing.env.connect(address, *this);
  watch_silence();
}

void Link::write(uint64_t offset, Bytes bytes, const Buffer& owner) {
  if (failed()) return;
  queue(wire::Verb::kWrite, offset, static_cast<uint32_t>(bytes.size()), {});
  owner ? out_.copy_or_borrow(bytes, owner) : out_.copy(bytes);
}

void Link::cas(uint64_t offset, Word expected, Word desired) {
  if (!failed()) queue_cas(offset, expected, desired, {.length = kWordBytes});
}

void Link::flush_after(Duration patience) {
  if (patience == Duration::zero()) return flush();
  patience == Round::kUntilIdle ? dialing_.add_rider(*this) : flush_within(patience);
}

void Dialing::add(Link& link) {
  link.flush_timer_.cancel();
  link.unlink();
  link.due_ = true;
  due_.push_back(link);
  if (!timer_.armed() || lockstep == Duration::zero()) timer_.at_turn_end();
}

void Dialing::add_rider(Link& link) {
  if (!link.is_linked()) riders_.push_back(link);
  if (!timer_.armed()) timer_.at_turn_end();
}

void Dialing::after_next_step(Timer& timer) {
  follower_ = &timer;
  if (!timer_.armed()) timer_.at_turn_end();
}

void Dialing::answered(Link& link) {
  if (std::exchange(link.step_, 0) == step_ && --unanswered_ == 0 && timer_.armed()) timer_.at_turn_end();
}

void Dialing::take_step() {
  if (lockstep > Duration::zero()) {
    const Time now = env.now();
    if (unanswered_ > 0 && now < stepped_at_ + lockstep) return timer_.at(stepped_at_ + lockstep);
    const bool prompt = now - stepped_at_ < kPromptTurn;
    if (step_ < yields_until_step_ && prompt && !std::exchange(yielded_, true)) return timer_.at(now);
    stepped_at_ = now;
  }
  yielded_ = false;
  ++step_;
  unanswered_ = 0;
  if (due_.empty()) due_.swap(riders_);
  while (!due_.empty()) {
    Link& link = due_.front();
    due_.pop_front();
    link.due_ = false;
    if (!link.open() || link.blocked_ || link.out_.empty()) continue;
    link.step_ = step_;
    ++unanswered_;
    link.send();
  }
  if (follower_ != nullptr) std::exchange(follower_, nullptr)->soon();
  if (!riders_.empty()) unanswered_ > 0 ? timer_.after(lockstep) : timer_.at_turn_end();
}

MutableBytes Dialing::room_for_replies() {
  if (!replies_ || (replies_.shared() && replies_used_ > kReplyBufferBytes / 8 * 7))
    replies_ = Buffer(kReplyBufferBytes);
  if (!replies_.shared()) replies_used_ = 0;
  return replies_.writable().subspan(replies_used_);
}

void Link::flush_within(Duration delay) {
  if (due_ || failed()) return;
  const Time time = dialing_.env.now() + delay;
  if (flush_timer_.armed() && flush_at_ <= time) return;
  flush_at_ = time;
  flush_timer_.at(time);
}

void Link::close(Fault fault) {
  if (failed()) return;
  fault_ = fault;
  verbs_answered_ = verbs_forgotten_ + next_reply_;
  dialing_.answered(*this);
  stream_.reset();
  silence_timer_.cancel();
  flush_timer_.soon();
  dialing_.failed.notify();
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
}

void Link::watch_silence() {
  heard_at_ = dialing_.env.now();
  silence_timer_.at(heard_at_ + dialing_.silence);
}

void Link::on_writable() {
  blocked_ = false;
  if (stage_ != Stage::kOpen) return;
  watch_silence();
  send();
}

void Link::send() {
  if (out_.empty()) return;
  replies_owed_ = replies_.size();
  if (!silence_timer_.armed()) watch_silence();
  while (!out_.empty() && !blocked_) {
    const Transfer sent = out_.send_some(*stream_, blocked_);
    if (sent.error != StreamError::kNone) {
      // Reading meets the error too, but only after the replies that have arrived and any notice of a cut.
      blocked_ = true;
      return;
    }
    ++dialing_.traffic.messages;
    dialing_.traffic.bytes_sent += sent.bytes;
  }
}

void Link::on_readable() {
  if (stage_ != Stage::kOpen) return shake_hands();

  MutableBytes into = dialing_.room_for_replies();
  bool direct = false;
  if (received_ > 0) {
    const Reply& reply = replies_[next_reply_];
    const size_t left = reply.length + 1 - received_;
    direct = left >= kDirectReceiveBytes;
    if (direct) into = {reply.into + received_ - 1, left};
  }
  const Transfer got = stream_->receive(into);
  if (got.error != StreamError::kNone) return close(fault_of(got.error));
  if (got.bytes == 0) return;
  dialing_.traffic.bytes_received += got.bytes;
  if (!direct) dialing_.replies_used_ += got.bytes;
  direct ? count_received(got.bytes) : deliver({into.data(), got.bytes});
  if (failed()) return;

  if (next_reply_ < replies_owed_) {
    watch_silence();
  } else {
    silence_timer_.cancel();
    dialing_.answered(*this);
  }
  if (next_reply_ * 2 >= replies_.size()) {
    replies_.erase(replies_.begin(), replies_.begin() + static_cast<ptrdiff_t>(next_reply_));
    verbs_forgotten_ += next_reply_;
    replies_owed_ -= std::exchange(next_reply_, 0);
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
      Reply& reply = replies_[next_reply_];
      if (reply.length <= bytes.size()) {
        const Bytes body(bytes.data(), reply.length);
        bytes.remove_prefix(body.size());
        if (reply.into != nullptr) copy_body(reply.into, body);
        finish_reply(dialing_.replies_, body);
        continue;
      }
      received_ = 1;
      if (reply.ticket != kNoTicket) reply.into = (pieced_ = Buffer(reply.length)).data();
    }
    const Reply& reply = replies_[next_reply_];
    const size_t count = std::min<size_t>(bytes.size(), reply.length + 1 - received_);
    if (reply.into != nullptr) std::memcpy(reply.into + received_ - 1, bytes.data(), count);
    bytes.remove_prefix(count);
    count_received(count);
  }
}

inline void Link::count_received(size_t bytes) {
  received_ += bytes;
  if (received_ <= replies_[next_reply_].length) return;
  received_ = 0;
  const Buffer pieced = std::move(pieced_);
  finish_reply(pieced, pieced ? pieced.bytes() : Bytes());
}

[[gnu::always_inline]] inline void Link::finish_reply(const Buffer& buffer, Bytes body) {
  const Reply reply = replies_[next_reply_++];
  if (reply.ticket != kNoTicket) reply.round->sink_->on_reply(reply.ticket, buffer, body);
  // The waiter may close this link, whose flush timer then keeps it from counting as drained.
  if (reply.round != nullptr) reply.round->answered();
}

void Link::shake_hands() {
  const MutableBytes message =
      stage_ == Stage::kGreeting ? mutable_bytes_of(greeting_) : mutable_bytes_of(welcome_);
  const Transfer got = stream_->receive(message.subspan(received_));
  if (got.error != StreamError::kNone) return close(fault_of(got.error));
  received_ += got.bytes;
  if (received_ < message.size()) return;
  received_ = 0;

  if (stage_ == Stage::kGreeting) {
    if (greeting_.magic != wire::kMagic || greeting_.version != wire::kVersion)
      return close(Fault::kWrongVersion);
    for (uint64_t& part : nonce_) part = dialing_.env.random();
    const wire::Proof proof{.nonce = nonce_, .mac = wire::peer_mac(dialing_.secret, greeting_.nonce, nonce_)};
    const Bytes piece = bytes_of(proof);
    // A new connection's buffer has room for these few bytes.
    if (stream_->send({&piece, 1}).bytes != piece.size()) return close();
    stage_ = Stage::kWelcome;
    return watch_silence();
  }
  if (welcome_.admission == wire::Admission::kWrongVersion) return close(Fault::kWrongVersion);
  if (welcome_.admission != wire::Admission::kAdmitted ||
      !wire::same(welcome_.mac, wire::server_mac(dialing_.secret, greeting_.nonce, nonce_, welcome_))) {
    return close(Fault::kWrongSecret);
  }
  if (incarnation_ != 0 && incarnation_ != welcome_.incarnation) return close(Fault::kRestarted);
  stage_ = Stage::kOpen;
  silence_timer_.cancel();
  flush();
}

}  // namespace tessera
