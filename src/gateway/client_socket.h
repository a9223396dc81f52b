// A client's socket, and what the kernel knows of how far the replies have come.
#pragma once

#include <optional>

#include "gateway/resp/output.h"
#include "gateway/tls.h"
#include "net/loop.h"

namespace tessera::gateway {

class ClientSocket {
 public:
  enum class Sight : uint8_t { kOpen, kClosed, kUnread };

  struct State {
    bool closed = false;  // The client has closed at least its sending side.
    bool reset = false;
    bool finished = false;   // Both sides have closed, and the client has acknowledged everything.
    bool backed_up = false;  // The client's buffer is full of replies, so its close would be a reset.
    bool losing = false;     // The network has lost replies that the client still lacks.
    size_t unread_bytes = 0;
    uint64_t transmitted_bytes = 0;  // Those that have left this machine.
    uint64_t acknowledged_bytes = 0;
    Duration since_received{0};
    Duration since_sent{0};
    Duration since_closed{0};  // It is too short if a reply has been acknowledged since.
  };

  // With `tls`, every count of bytes but a Transfer's is of encrypted ones, from the first reply on.
  ClientSocket(net::Loop& loop, net::Descriptor socket, const TlsIdentity* tls, StreamEvents& events);

  Transfer receive(MutableBytes into) { return stream_->receive(into); }
  // Whether the last read may have left input although it had room.
  bool was_cut_short() const { return tls_ != nullptr && tls_->was_cut_short(); }
  // If `withheld`, the last byte counts as sent, but leaves only with the next send() or release().
  Transfer send(Output& out, bool withheld);
  // If the socket is full, call it again when that is writable.
  void release();
  bool withholds() const { return withheld_.has_value(); }
  void set_reading(bool reading) { stream_->set_reading(reading); }
  // The client reads the end of the stream after the replies, and may still send.
  void end_sending();

  int descriptor() const { return fd_; }
  // A client that has closed its socket wholly answers any reply with a reset.
  bool is_reset() const;
  State state() const;
  // Whether a close has reached this machine. With TLS it may hide in input that is still unread.
  Sight look() const;
  // Since the client's latest bytes reached this machine.
  Duration since_received() const;
  uint64_t sent_bytes() const { return sent_bytes_ + (withholds() ? 1 : 0); }
  // Those that the client's machine has received.
  uint64_t acknowledged_bytes() const;
  // Those that the client has read, if its socket is open and on this machine.
  std::optional<uint64_t> locally_read_bytes() const;
  // For any other client, the acknowledged ones stand in.
  uint64_t read_bytes() const;

 private:
  void count_sent(Transfer sent) {
    sent_bytes_ = tls_ != nullptr ? tls_->record_bytes() : sent_bytes_ + sent.bytes;
  }
  bool has_delivered_end() const;
  uint64_t sent_and_not_in(unsigned long queue) const;

  const int fd_;
  std::unique_ptr<Stream> stream_;
  TlsStream* tls_ = nullptr;  // The same stream, if it is encrypted.
  uint64_t sent_bytes_ = 0;
  bool ended_ = false;
  std::optional<char> withheld_;
};

}  // namespace tessera::gateway
