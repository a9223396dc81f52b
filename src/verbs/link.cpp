#include "verbs/link.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace tessera {
namespace {

// From this size on, a copy costs more than a piece of its own in a system call.
constexpr size_t kBorrowBytes = 4 * kKiB;
constexpr size_t kDirectReceiveBytes = 32 * kKiB;
constexpr size_t kPiecesPerSend = 64;
constexpr size_t kKeptOutputBytes = 256 * kKiB;

// Replies are copied out at once, so all the links of a thread share one buffer, which stays cached.
MutableBytes receive_buffer() {
  thread_local PooledVector<char> buffer(256 * kKiB);
  return buffer;
}

Link::Fault fault_of(StreamError error) {
  return error == StreamError::kRefused ? Link::Fault::kRefused : Link::Fault::kBroken;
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

void Round::add(Link& link, wire::Verb verb, uint64_t offset, uint32_t length, Bytes body, char* into,
                uint32_t reply_length) {
  if (link.failed()) {
    failed_ = true;
    return;
  }
  ++waiting_;
  link.queue(verb, offset, length, body, {.round = this, .into = into, .length = reply_length});
  if (patience_ == Duration::zero()) {
    link.flush();
  } else {
    link.flush_within(patience_);
  }
}

Link::Link(Dialing& dialing, const std::string& address, uint64_t incarnation)
    : dialing_(dialing),
      incarnation_(incarnation),
      flush_timer_(dialing.env, [this] { on_flush_timer(); }),
      silence_timer_(dialing.env, [this] { close(Fault::kSilent); }),
      stream_(dialing.env.connect(address, *this)) {
  watch_silence();
}

void Link::write(uint64_t offset, Bytes bytes) {
  if (!failed()) queue(wire::Verb::kWrite, offset, static_cast<uint32_t>(bytes.size()), bytes, {});
}

void Link::cas(uint64_t offset, Word expected, Word desired) {
  const std::array<Word, 2> body{expected, desired};
  if (!failed()) queue(wire::Verb::kCas, offset, kWordBytes, bytes_in(body), {.length = kWordBytes});
}

void Link::queue(wire::Verb verb, uint64_t offset, uint32_t length, Bytes body, Reply reply) {
  const wire::VerbHeader header{.verb = verb, .offset = offset, .length = length};
  out_.append(bytes_of(header));
  if (body.size() >= kBorrowBytes && reply.round != nullptr) {
    borrowed_.push_back({out_.size(), body});
  } else if (!body.empty()) {
    out_.append(body);
  }
  replies_.push_back(reply);
}

void Dialing::add(Link& link) {
  link.flush_timer_.cancel();
  due_.push_back(link);
  if (!timer_.armed() || lockstep == Duration::zero()) timer_.at_turn_end();
}

void Dialing::answered(Link& link) {
  if (std::exchange(link.step_, 0) == step_ && --unanswered_ == 0 && !due_.empty()) timer_.at_turn_end();
}

void Dialing::take_step() {
  if (lockstep > Duration::zero()) {
    const Time now = env.now();
    if (unanswered_ > 0 && now < stepped_at_ + lockstep) return timer_.at(stepped_at_ + lockstep);
    stepped_at_ = now;
  }
  ++step_;
  unanswered_ = 0;
  while (!due_.empty()) {
    Link& link = due_.front();
    due_.pop_front();
    if (!link.open() || link.blocked_ || link.out_.empty()) continue;
    link.step_ = step_;
    ++unanswered_;
    link.send();
  }
}

void Link::flush_within(Duration delay) {
  if (is_linked() || failed()) return;
  const Time time = dialing_.env.now() + delay;
  if (flush_timer_.armed() && flush_at_ <= time) return;
  flush_at_ = time;
  flush_timer_.at(time);
}

void Link::close(Fault fault) {
  if (failed()) return;
  fault_ = fault;
  dialing_.answered(*this);
  stream_.reset();
  silence_timer_.cancel();
  flush_timer_.soon();
}

void Link::on_flush_timer() {
  if (!failed()) return flush();
  out_ = {};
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
  while (out_sent_ < out_.size() || next_borrowed_ < borrowed_.size()) {
    boost::container::static_vector<Bytes, kPiecesPerSend> pieces;
    size_t position = out_sent_;
    size_t offered = 0;
    for (size_t next = next_borrowed_; pieces.size() + 2 <= kPiecesPerSend; ++next) {
      const size_t end = next < borrowed_.size() ? borrowed_[next].position : out_.size();
      if (end > position) pieces.push_back(Bytes(out_).substr(position, end - position));
      position = end;
      if (next == borrowed_.size()) break;
      pieces.push_back(borrowed_[next].bytes);
    }
    for (const Bytes piece : pieces) offered += piece.size();

    const Transfer sent = stream_->send({pieces.data(), pieces.size()});
    if (sent.error != StreamError::kNone) return close(fault_of(sent.error));
    ++dialing_.traffic.messages;
    dialing_.traffic.bytes_sent += sent.bytes;
    for (size_t left = sent.bytes; left > 0;) {
      const bool more = next_borrowed_ < borrowed_.size();
      const size_t own =
          std::min(left, (more ? borrowed_[next_borrowed_].position : out_.size()) - out_sent_);
      out_sent_ += own;
      left -= own;
      if (left == 0) break;
      Bytes& bytes = borrowed_[next_borrowed_].bytes;
      const size_t taken = std::min(left, bytes.size());
      bytes.remove_prefix(taken);
      left -= taken;
      if (bytes.empty()) ++next_borrowed_;
    }
    if (sent.bytes < offered) {
      blocked_ = true;
      return;
    }
  }
  out_.clear();
  if (out_.capacity() > kKeptOutputBytes) out_.shrink_to_fit();
  borrowed_.clear();
  out_sent_ = next_borrowed_ = 0;
}

void Link::on_readable() {
  if (stage_ != Stage::kOpen) return shake_hands();

  MutableBytes into = receive_buffer();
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
  if (!direct) {
    deliver({into.data(), got.bytes});
  } else if ((received_ += got.bytes) > replies_[next_reply_].length) {
    finish_reply();
  }
  if (failed()) return;

  if (next_reply_ < replies_owed_) {
    watch_silence();
  } else {
    silence_timer_.cancel();
    dialing_.answered(*this);
  }
  if (next_reply_ * 2 >= replies_.size()) {
    replies_.erase(replies_.begin(), replies_.begin() + static_cast<ptrdiff_t>(next_reply_));
    replies_owed_ -= std::exchange(next_reply_, 0);
  }
}

void Link::deliver(Bytes bytes) {
  while (!bytes.empty() && !failed()) {
    if (received_ == 0) {
      if (next_reply_ == replies_owed_ || bytes.front() != static_cast<char>(wire::Reply::kOk))
        return close();
      bytes.remove_prefix(1);
      received_ = 1;
    }
    const Reply& reply = replies_[next_reply_];
    const size_t count = std::min<size_t>(bytes.size(), reply.length + 1 - received_);
    if (reply.into != nullptr) std::memcpy(reply.into + received_ - 1, bytes.data(), count);
    bytes.remove_prefix(count);
    if ((received_ += count) > reply.length) finish_reply();
  }
}

void Link::finish_reply() {
  received_ = 0;
  // The waiter may close this link, whose flush timer then keeps it from counting as drained.
  if (Round* round = replies_[next_reply_++].round) round->answered();
}

void Link::shake_hands() {
  const MutableBytes message =
      stage_ == Stage::kGreeting ? mutable_bytes_of(greeting_) : mutable_bytes_of(welcome_);
  const Transfer got = stream_->receive(message.subspan(received_));
  if (got.error != StreamError::kNone) return close(fault_of(got.error));
  if ((received_ += got.bytes) < message.size()) return;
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
