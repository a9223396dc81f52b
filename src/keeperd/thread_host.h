// The KeeperHost that ships: a thread for each worker, and log lines on standard error, for which nobody
// waits.
#pragma once

#include <spdlog/fwd.h>

#include "etcd/session.h"
#include "keeper/keeper.h"

namespace tessera::keeper {

class ThreadHost final : public KeeperHost {
 public:
  explicit ThreadHost(std::shared_ptr<etcd::Session> session);
  ~ThreadHost() override;

  std::unique_ptr<Running> spawn(Start start) override;
  void wake(Env& thread, std::weak_ptr<Signal> signal) override;
  Duration cpu_time_of_this_thread() override;
  uint64_t descriptor_limit() const override;
  void log(Severity severity, const std::string& line) override;

 private:
  std::shared_ptr<etcd::Session> session_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace tessera::keeper
