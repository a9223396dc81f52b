// Tells any thread of the clients that have closed their connections, before their own threads have seen it.
// Such a client may have gone on elsewhere, and the keys of its last writes are not held yet.
//
// Only a connection's own thread can tell a close_notify from other TLS records. So any input of a TLS socket
// counts as a close, from its arrival until that thread has decrypted it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "net/descriptor.h"

namespace tessera::gateway {

// Any thread may use it.
class CloseWatch {
 public:
  // Stands for the closes that had reached this machine at some moment.
  using Closes = uint64_t;
  static constexpr Closes kNone = 0;

  enum class Sign : uint8_t { kEndOfStream, kAnyInput };

  // One connection's side of the watch, for its own thread.
  class Own {
   public:
    Own(CloseWatch& all, int socket, uint64_t connection)
        : all_(all), socket_(socket), connection_(connection) {}

    // The connection has seen its close. To be called before the socket goes.
    void forget();
    // Whether others may be waiting for it.
    bool is_awaited() const;

    // The rest is for TLS. Input that leaves the kernel still counts as a close.
    void before_decrypting();
    // None of the `bytes` that have left the kernel so far was a close.
    void note_still_open(uint64_t bytes, bool is_drained);
    // The connection is not being read, and may not be for long. Until it is, nobody waits for its input, and
    // so it must hold the keys of its writes as if its client had left.
    void go_blind();
    bool is_blind() const { return is_blind_; }

   private:
    // Looks from before `read` have found nothing beyond so many bytes.
    struct Horizon {
      Closes read;
      uint64_t bytes;
    };

    void clear_before(Closes read);

    CloseWatch& all_;
    const int socket_;
    const uint64_t connection_;
    Closes latest_read_ = kNone;
    std::optional<Horizon> horizon_;
    bool is_blind_ = false;
    bool is_forgotten_ = false;
  };

  CloseWatch();

  void watch(int socket, uint64_t connection, Sign sign);

  Closes look();
  bool have_others_seen(Closes closes, uint64_t asker) const;

 private:
  struct Unseen {
    Closes since = kNone;
    bool is_armed = true;  // If so, no look has met input in the socket.
  };

  void arm(int operation, int socket, uint64_t connection, Sign sign);
  // The mutex must be held.
  Unseen& add(uint64_t connection);

  net::Descriptor epoll_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Unseen> unseen_;  // By connection.
  Closes found_ = kNone;
  std::atomic<size_t> pending_ = 0;  // The unseen closes, and the looks that may be about to add some.
};

}  // namespace tessera::gateway
