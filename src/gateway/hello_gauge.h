// Finds the length that a TLS client announces for its hello, before OpenSSL allocates up to 170 KiB for it.
// OpenSSL has no setting for that limit. RFC 8446 has the layouts, in sections 4 and 5.1.
#pragma once

#include "base/bytes.h"

namespace tessera::gateway {

class HelloGauge {
 public:
  // A hello with a post-quantum key and a ticket takes under 4 KiB.
  static constexpr size_t kMostBytes = 16 * kKiB;

  // Takes the next bytes of a stream, whose records must be unencrypted so far.
  bool admits(Bytes bytes) {
    for (const char byte : bytes) {
      const bool is_of_a_message = record_.take(byte) && record_.type() == kHandshake;
      if (is_of_a_message) message_.take(byte);
      if (message_.left() > kMostBytes) return false;
    }
    return true;
  }

 private:
  static constexpr uint8_t kHandshake = 22;

  // A series of frames. Each header begins with a type, and ends with the length of the content.
  template <int kHeaderBytes, int kLengthBytes>
  class Frames {
   public:
    // Returns whether the byte is content.
    bool take(char byte) {
      if (left_ > 0) return --left_, true;
      header_ = header_ << 8 | static_cast<uint8_t>(byte);
      header_bytes_ = (header_bytes_ + 1) % kHeaderBytes;
      if (header_bytes_ == 0) left_ = header_ % (1U << 8 * kLengthBytes);
      return false;
    }
    uint8_t type() const { return header_ >> 8 * (kHeaderBytes - 1); }
    size_t left() const { return left_; }

   private:
    uint64_t header_ = 0;
    int header_bytes_ = 0;
    size_t left_ = 0;
  };

  Frames<5, 2> record_;
  Frames<4, 3> message_;
};

}  // namespace tessera::gateway
