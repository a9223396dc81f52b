// The Coordinator that ships. A side thread makes the blocking calls, so the loop never waits for etcd.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "keeper/etcd_client.h"
#include "net/loop.h"

namespace tessera::keeper {

class EtcdCoordinator final : public Coordinator {
 public:
  EtcdCoordinator(net::Loop& loop, const Config& config);
  ~EtcdCoordinator() override;

  Task<std::optional<std::vector<Entry>>> list(std::string prefix) override;
  Task<bool> transact(Transaction transaction) override;
  Task<bool> announce(std::string key, std::string value, Duration ttl) override;
  std::string last_error() const override { return last_error_; }

  // Ends the announcement now, so that others need not wait for it to lapse.
  Task<bool> withdraw();
  // How many calls etcd has not answered.
  uint64_t unanswered() const { return unanswered_; }

 private:
  // The side thread has `work` and `error` until it posts the call's end. The loop has `ended`.
  struct Call {
    std::function<void()> work;
    std::optional<std::string> error;
    Signal* ended = nullptr;
    bool finished = false;
    std::atomic<bool> abandoned = false;
  };

  template <class T>
  Task<std::optional<T>> call(std::function<T()> work);
  void serve();

  net::Loop& loop_;
  EtcdClient client_;
  std::string last_error_;
  uint64_t unanswered_ = 0;

  std::mutex mutex_;
  std::condition_variable queued_;
  std::deque<std::shared_ptr<Call>> queue_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tessera::keeper
