// TLS by OpenSSL, under a pre-shared key, on top of any non-blocking transport.
#pragma once

#include <memory>
#include <string>

#include "verbs/env.h"

struct ssl_st;

namespace tessera::net {

// What carries the encrypted bytes.
class Transport {
 public:
  virtual Transfer write(Bytes bytes) = 0;
  virtual Transfer read(MutableBytes into) = 0;

 protected:
  ~Transport() = default;
};

class Tls {
 public:
  // AES-GCM is safe for about 2^24.5 records under one key (RFC 8446, section 5.5).
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  // The caller's first message leaves with the first flush(), send() or receive().
  Tls(Transport& transport, Side side, Bytes key, uint64_t records_per_key = kRecordsPerKey);
  Tls(const Tls&) = delete;
  ~Tls();

  // These behave as a Channel's do, and take and give nothing until the handshake is over. It is receive()
  // that moves the handshake on.
  Transfer send(std::span<const Bytes> pieces);
  Transfer receive(MutableBytes into);
  // Offers the transport the bytes that it did not take before.
  void flush();

  bool shaking_hands() const { return !established_ && error_ == StreamError::kNone; }
  // Whether flush() should be called once the transport has room.
  bool has_unsent() const { return !unsent_.empty(); }
  // Whether receive() may have bytes or an error to give even though the transport has nothing new.
  bool has_unread() const { return has_unread_ || error_ != StreamError::kNone; }

 private:
  struct Callbacks;
  struct Free {
    void operator()(ssl_st* ssl) const;
  };

  bool open(Side side);
  size_t encrypt_some(std::span<const Bytes>& pieces, size_t& taken_of_first);
  size_t decrypt(MutableBytes into);
  void transmit(Bytes bytes);
  void fail();

  Transport& transport_;
  const std::string key_;
  const uint64_t records_per_key_;
  uint64_t records_ = 0;
  std::unique_ptr<ssl_st, Free> ssl_;
  StreamError error_ = StreamError::kNone;
  bool established_ = false;
  bool has_unread_ = false;
  bool sends_fail_ = false;

  // OpenSSL reads from the one and writes to the other. They point at memory that one call has borrowed, so
  // that an idle connection holds no buffer.
  Bytes input_;
  MutableBytes output_;
  std::string undecrypted_;  // What the last receive() had no room for.
  std::string unsent_;
};

}  // namespace tessera::net
