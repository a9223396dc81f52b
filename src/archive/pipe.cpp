#include "archive/pipe.h"

#include "memserver/admission.h"

namespace tessera::archiver {

Pipe::Pipe(Env& env, const Secret& secret, Side side, const Open& open)
    : env_(env), secret_(secret), moved_at_(env.now()), stream_(open(*this)) {
  if (side == Side::kCaller) {
    handshake_.emplace(env, secret, 0, false);
    return;
  }
  for (uint64_t& part : greeting_.nonce) part = env.random();
  // A new connection's buffer has room for this, and for the welcome.
  const Bytes piece = bytes_of(greeting_);
  if (stream_->send({&piece, 1}).bytes != piece.size()) fail(LinkFault::kBroken);
}

void Pipe::fail(LinkFault fault) {
  fault_ = fault;
  stream_.reset();
  changed_.notify();
}

void Pipe::send(std::span<const Bytes> parts) {
  out_.assign(sizeof length_, '\0');
  for (const Bytes part : parts) out_ += part;
  store(out_.data(), static_cast<uint32_t>(out_.size() - sizeof length_));
  sent_ = 0;
  moved_at_ = env_.now();
  if (awaits_ == Awaits::kNothing) awaits_ = Awaits::kLength;
  on_writable();
}

void Pipe::on_writable() {
  if (!stream_ || awaits_ == Awaits::kSetUp || sent_ == out_.size()) return;
  const Bytes rest = Bytes(out_).substr(sent_);
  const Transfer sent = stream_->send({&rest, 1});
  if (sent.error != StreamError::kNone) return fail(fault_of(sent.error));
  if (sent.bytes > 0) moved_at_ = env_.now();
  sent_ += sent.bytes;
}

Task<std::optional<Bytes>> Pipe::receive(Duration patience) {
  while (stream_ && awaits_ != Awaits::kNothing) {
    co_await changed_.wait_at_most(moved_at_ + patience - env_.now());
    if (stream_ && env_.now() >= moved_at_ + patience) fail(LinkFault::kSilent);
  }
  co_return awaits_ == Awaits::kNothing ? std::optional<Bytes>(in_) : std::nullopt;
}

// Whether all of it has now arrived.
bool Pipe::fill(MutableBytes into) {
  const Transfer got = into.empty() ? Transfer{} : stream_->receive(into.subspan(received_));
  if (got.error != StreamError::kNone) fail(fault_of(got.error));
  // A peer gains no time by trickling until it has proved the secret.
  if (got.bytes > 0 && awaits_ != Awaits::kSetUp) moved_at_ = env_.now();
  received_ += got.bytes;
  if (!stream_ || received_ < into.size()) return false;
  received_ = 0;
  return true;
}

void Pipe::on_readable() {
  if (awaits_ == Awaits::kSetUp) return handshake_ ? greet() : admit();
  if (char stray = 0; awaits_ == Awaits::kNothing && fill({&stray, 1})) return fail(LinkFault::kBroken);
  if (awaits_ == Awaits::kLength && fill(mutable_bytes_of(length_))) {
    if (length_ > kMaxMessageBytes) return fail(LinkFault::kWrongVersion);
    in_.resize(length_);
    awaits_ = Awaits::kBody;
  }
  if (awaits_ == Awaits::kBody && fill(in_)) {
    awaits_ = Awaits::kNothing;
    changed_.notify();
  }
}

void Pipe::greet() {
  const std::optional<LinkFault> outcome = handshake_->advance(stream_);
  if (!outcome) return;
  if (outcome != LinkFault::kNone) return fail(*outcome);
  // A memory server would take a message for verbs.
  if (handshake_->welcome().region_bytes != 0) return fail(LinkFault::kWrongVersion);
  awaits_ = Awaits::kLength;
  on_writable();
}

void Pipe::admit() {
  if (!fill(mutable_bytes_of(proof_))) return;
  const memserver::Verdict verdict =
      memserver::judge(proof_, greeting_.nonce, secret_, stream_->path(Side::kCallee), {});
  const Bytes piece = bytes_of(verdict.welcome);
  if (stream_->send({&piece, 1}).bytes != piece.size()) return fail(LinkFault::kBroken);
  if (verdict.welcome.admission != wire::Admission::kAdmitted) return fail(LinkFault::kWrongSecret);
  if (verdict.welcome.encrypted != 0) stream_->encrypt(Side::kCallee, bytes_of(verdict.traffic_key));
  awaits_ = Awaits::kLength;
}

}  // namespace tessera::archiver
