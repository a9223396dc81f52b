#include "verbs/handshake.h"

namespace tessera {
namespace {

bool may_go_plain(Encryption encryption, const Path& path) {
  if (path.name.empty()) return false;
  return encryption == Encryption::kTrustedNetwork || (encryption == Encryption::kAuto && path.loopback);
}

}  // namespace

std::optional<LinkFault> Handshake::advance(std::unique_ptr<Stream>& stream) {
  const MutableBytes message = greeted_ ? mutable_bytes_of(welcome_) : mutable_bytes_of(greeting_);
  const Transfer got = stream->receive(message.subspan(received_));
  if (got.error != StreamError::kNone) return fault_of(got.error);
  received_ += got.bytes;
  if (received_ < message.size()) return std::nullopt;
  received_ = 0;
  return greeted_ ? accept_welcome(*stream) : answer_greeting(*stream);
}

std::optional<LinkFault> Handshake::answer_greeting(Stream& stream) {
  if (greeting_.magic != wire::kMagic || greeting_.version != wire::kVersion) return LinkFault::kWrongVersion;
  for (uint64_t& part : proof_.nonce) part = env_.random();
  const Path path = stream.path(Side::kCaller);
  proof_.path = wire::digest_of(path);
  proof_.wants_encryption = may_go_plain(secret_.encryption, path) ? 0 : 1;
  proved_ = secret_.values().front();
  proof_.mac = wire::Derivation(proved_, greeting_.nonce, proof_).proof_mac();
  const Bytes piece = bytes_of(proof_);
  // Before the send, in which this thread may lose its processor while the server reads its clock.
  asked_at_ = env_.now();
  // A new connection's buffer has room for these few bytes.
  if (stream.send({&piece, 1}).bytes != piece.size()) return LinkFault::kBroken;
  greeted_ = true;
  return std::nullopt;
}

LinkFault Handshake::accept_welcome(Stream& stream) {
  if (welcome_.admission == wire::Admission::kWrongVersion) return LinkFault::kWrongVersion;
  if (welcome_.admission == wire::Admission::kCrowded) return LinkFault::kCrowded;
  if (welcome_.admission != wire::Admission::kAdmitted) return LinkFault::kWrongSecret;
  const wire::Derivation derived(proved_, greeting_.nonce, proof_);
  if (!wire::same(welcome_.mac, derived.welcome_mac(welcome_))) return LinkFault::kWrongSecret;
  if (incarnation_ != 0 && incarnation_ != welcome_.incarnation) return LinkFault::kRestarted;
  if (welcome_.encrypted != 0) stream.encrypt(Side::kCaller, bytes_of(derived.traffic_key()));
  return LinkFault::kNone;
}

}  // namespace tessera
