// Tells any thread of the clients that have closed their connections, before their own threads have seen it.
// Such a client may have gone on elsewhere, and the keys of its last writes are not held yet.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "net/descriptor.h"

namespace tessera::gateway {

// Any thread may use it.
class CloseWatch {
 public:
  // Stands for the closes that had reached this machine at some moment.
  using Closes = uint64_t;
  static constexpr Closes kNone = 0;

  CloseWatch();

  void watch(int socket, uint64_t connection);
  // The connection has seen its close. To be called before the socket goes.
  void forget(int socket, uint64_t connection);

  Closes look();
  bool have_others_seen(Closes closes, uint64_t asker) const;
  // Whether a look has found the connection's close, so that others may be waiting for it.
  bool has_found(uint64_t connection) const;

 private:
  net::Descriptor epoll_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Closes> unseen_;  // By connection.
  Closes found_ = kNone;
  std::atomic<size_t> pending_ = 0;  // The unseen closes, and the looks that may be about to add some.
};

}  // namespace tessera::gateway
