// TLS with a certificate, for the gateway's clients.
#pragma once

#include "net/loop.h"

struct ssl_ctx_st;

namespace tessera::gateway {

// A connection's plain bytes. send() takes bytes only when the kernel has all of their record. It may have
// begun a record with further ones, so the next send() must offer those again.
class TlsStream : public Stream {
 public:
  virtual bool is_in_mid_record() const = 0;
  // Whether the input has ended, which a close_notify tells while the connection stays open. It reads ahead
  // for that, but sees no end that lies behind more than 32 KiB.
  virtual bool has_ended() = 0;
  // Whether the last read, or the last look for the end, has taken all that had come.
  virtual bool was_drained() const = 0;
  // Whether the last read has left input in the kernel although it had room, to give the thread back.
  virtual bool was_cut_short() const = 0;
  // Those that receive() will give, and that the kernel no longer has.
  virtual size_t pending_bytes() const = 0;
  // What the kernel has been given during the handshake, and since.
  virtual uint64_t handshake_bytes() const = 0;
  virtual uint64_t record_bytes() const = 0;
};

class TlsIdentity {
 public:
  // Throws std::runtime_error, naming the file.
  TlsIdentity(const std::string& cert_file, const std::string& key_file);

  // Any thread may call this.
  std::unique_ptr<TlsStream> adopt(net::Loop& loop, net::Descriptor socket, StreamEvents& events) const;

 private:
  std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
};

}  // namespace tessera::gateway
