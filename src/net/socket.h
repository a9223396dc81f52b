// A connected TCP socket as a Channel, plain or encrypted. Its owner does the waiting.
#pragma once

#include <memory>

#include "net/descriptor.h"
#include "net/tls.h"
#include "verbs/env.h"

namespace tessera::net {

class Socket final : public Channel, Transport {
 public:
  explicit Socket(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}
  Socket(const Socket&) = delete;

  Transfer send(std::span<const Bytes> pieces) override;
  Transfer receive(MutableBytes into) override;
  Path path(Side side) const override;
  void encrypt(Side side, Bytes key) override;
  bool shaking_hands() const override { return tls_ && tls_->shaking_hands(); }

  int fd() const { return descriptor_.get(); }
  // Null while the socket is plain. Encryption keeps bytes that the kernel does not know of, so the owner
  // must ask it what to wait for.
  Tls* tls() const { return tls_.get(); }
  // An edge-triggered owner calls may_have_more() when it has finished with an event. That says false only if
  // a receive() since its last call took every byte that there was.
  bool may_have_more() { return !std::exchange(drained_, false) || (tls_ && tls_->has_unread()); }

 private:
  Transfer write(Bytes bytes) override;
  Transfer read(MutableBytes into) override;
  Transfer outcome(ssize_t result);

  Descriptor descriptor_;
  StreamError error_ = StreamError::kNone;
  bool drained_ = false;
  std::unique_ptr<Tls> tls_;
};

// Random for each start of this machine, and the same in all its containers. Empty if it cannot be read.
std::string boot_id();

StreamError stream_error(int error_number);

}  // namespace tessera::net
