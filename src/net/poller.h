// Level-triggered epoll, whose handlers may destroy themselves and each other.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <optional>

#include "net/descriptor.h"
#include "verbs/env.h"

namespace tessera::net {

class Poller {
 public:
  // Its descriptor must stay open until it has left.
  class Handler {
   public:
    Handler(const Handler&) = delete;
    Handler& operator=(const Handler&) = delete;

   protected:
    explicit Handler(Poller& poller) : poller_(poller) {}
    ~Handler() = default;

    // Sets the events to wait for, and costs nothing if they are the same. Returns as epoll_ctl does.
    int wait_for(int fd, uint32_t events);
    // Also forgets the events that have been collected but not delivered.
    void leave(int fd);
    Poller& poller() const { return poller_; }

   private:
    friend class Poller;
    virtual void on_ready(uint32_t events) = 0;

    Poller& poller_;
    uint32_t events_ = 0;
  };

  Poller();

  // Waits for events, and returns whether there are any. Call deliver() next.
  bool collect(std::optional<Duration> limit);
  void deliver();
  // Lets on_ready learn that a function that it called has destroyed the handler.
  bool handler_has_left() const { return batch_[current_].data.ptr == nullptr; }
  bool was_full() const { return count_ == batch_.size(); }
  int fd() const { return epoll_.get(); }

 private:
  Descriptor epoll_;
  std::array<epoll_event, 256> batch_{};
  size_t current_ = 0;
  size_t count_ = 0;
};

}  // namespace tessera::net
