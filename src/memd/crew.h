// Threads that share one queue of ready sockets. Only as many of them run as the load needs.
//
// The queue is an edge-triggered epoll. One thread serves a light load, and so finds its caches warm and
// several messages at each wake-up. A thread that has been busy for a while, with nobody else watching the
// queue, calls in another. A thread that is not needed goes back to rest.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "net/descriptor.h"
#include "verbs/env.h"

namespace tessera::memd {

class Crew {
 public:
  // Is given a socket and its epoll events. Two threads may be given the same socket at once.
  using Serve = std::function<void(int fd, uint32_t events)>;

  // Each thread has a function of its own. It stays awake for `spin` after each event.
  Crew(const char* name, std::vector<Serve> threads, Duration spin);
  Crew(const Crew&) = delete;
  ~Crew() { stop(); }

  // Waits for the threads to end.
  void stop();

  // A socket is served once when it is added, and then whenever bytes arrive or room returns.
  [[nodiscard]] bool add(int fd);
  void remove(int fd);
  // Puts it at the end of the queue as soon as it has bytes or room. It does no harm if `fd` is not here.
  void requeue(int fd);
  // Wakes a thread if none is watching the queue.
  void call_for_help();

 private:
  struct Rester {
    std::condition_variable bell;
    bool called = false;
  };

  void work(const Serve& serve);
  void rest(Rester& me);

  net::Descriptor epoll_;
  net::Descriptor stop_;
  const Duration spin_;
  std::atomic<bool> stopping_ = false;
  alignas(64) std::atomic<uint32_t> watching_ = 0;  // Threads that wait on the queue, or have been called to.
  std::atomic<Time> crowded_until_{};
  std::mutex mutex_;
  std::vector<Rester*> resting_;  // The one that worked last is at the back.
  std::vector<std::jthread> threads_;
};

}  // namespace tessera::memd
