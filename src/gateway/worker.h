// One thread of the gateway, with a loop, a Tessera client and a share of the connections.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "gateway/connection.h"

namespace tessera::gateway {

// The public functions are for other threads.
class Worker {
 public:
  Worker(Shared& shared, Client client);
  // Waits for the thread.
  ~Worker();

  // Returns once the store has answered a probe, or at the deadline.
  void await_store(std::chrono::steady_clock::time_point deadline);
  void serve(net::Descriptor socket, uint64_t id);
  size_t load() const { return load_; }
  // Lets the connections finish the commands that have begun.
  void stop();
  void join() { thread_.join(); }

  // These are up to a second old.
  tessera_stats stats() const;
  std::optional<std::string> problem() const;

 private:
  void run(Client client);
  Task<> tend(Backend& backend);
  Task<> probe(Backend& backend);

  Shared& shared_;
  net::Loop loop_;
  Courier courier_{loop_, shared_.couriers, shared_.memory};
  Backend* backend_ = nullptr;
  Interpreter interpreter_{shared_.memory};
  std::map<uint64_t, Connection> connections_;
  CaughtUp caught_up_;
  bool stopping_ = false;
  std::atomic<size_t> load_ = 0;

  mutable std::mutex mutex_;
  tessera_stats stats_{};
  std::optional<std::string> problem_;
  bool has_reached_store_ = false;
  std::condition_variable probed_;

  std::jthread thread_;
};

}  // namespace tessera::gateway
