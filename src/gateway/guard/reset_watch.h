// Tells any thread that a client has reset its connection, before that connection's own thread has seen it.
#pragma once

#include <atomic>

#include "net/descriptor.h"

namespace tessera::gateway {

class ResetWatch {
 public:
  // Keeps a socket watched. It must go before the socket does.
  class Entry {
   public:
    Entry(ResetWatch& watch, int socket);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

   private:
    ResetWatch& watch_;
    const int socket_;
  };

  ResetWatch();

  // Whether any of the sockets has been reset.
  bool has_any() const;

 private:
  net::Descriptor epoll_;
  std::atomic<size_t> sockets_ = 0;
};

}  // namespace tessera::gateway
