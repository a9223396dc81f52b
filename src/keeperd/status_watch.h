// Reads the cluster's status on a thread of its own, so that a scrape never waits for a silent server.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "admin/inspect.h"
#include "net/loop.h"

namespace tessera::keeper {

class StatusWatch {
 public:
  explicit StatusWatch(ClientSettings settings);
  ~StatusWatch();

  // Starts a new reading, and returns it if it is quick. Otherwise it returns the last one, which is null at
  // first.
  std::shared_ptr<const ClusterStatus> read();

 private:
  Task<> run();

  ClientSettings settings_;  // Only the thread uses it.
  net::Loop loop_;
  Signal wanted_{loop_};
  bool stopping_ = false;

  std::mutex mutex_;  // Guards what follows.
  std::condition_variable refreshed_;
  bool refreshing_ = false;
  std::shared_ptr<const ClusterStatus> last_;

  std::thread thread_;
};

}  // namespace tessera::keeper
