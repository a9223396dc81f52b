// A connection that carries whole messages, each behind its length. It is set up as one to a memory server
// is, so both ends prove the secret, and the same rules say when it is encrypted.
#pragma once

#include "verbs/handshake.h"

namespace tessera::archiver {

constexpr size_t kMaxMessageBytes = 16 * kMiB;

class Pipe final : StreamEvents {
 public:
  using Open = std::function<std::unique_ptr<Stream>(StreamEvents&)>;

  // The secret must outlast the pipe.
  Pipe(Env& env, const Secret& secret, Side side, const Open& open);

  // The two ends take turns, so the last message must have been answered.
  void send(std::span<const Bytes> parts);
  void send(Bytes message) { send({&message, 1}); }
  // The message lasts until the next send. It is empty if the pipe has failed, or no byte has moved for so
  // long.
  Task<std::optional<Bytes>> receive(Duration patience);
  LinkFault fault() const { return fault_; }

 private:
  void on_readable() override;
  void on_writable() override;
  void greet();
  void admit();
  bool fill(MutableBytes into);
  void fail(LinkFault fault);

  Env& env_;
  const Secret& secret_;
  std::optional<Handshake> handshake_;  // The caller's.
  wire::Greeting greeting_;             // These two are the callee's.
  wire::Proof proof_;
  enum class Awaits : uint8_t { kSetUp, kLength, kBody, kNothing } awaits_ = Awaits::kSetUp;
  LinkFault fault_ = LinkFault::kNone;
  uint32_t length_ = 0;
  std::string in_;
  size_t received_ = 0;  // Of what it awaits.
  std::string out_;
  size_t sent_ = 0;
  Time moved_at_;
  Signal changed_{env_};
  std::unique_ptr<Stream> stream_;
};

}  // namespace tessera::archiver
