// The KeeperHost that ships: a thread for each worker, and log lines on standard error.
#pragma once

#include <spdlog/fwd.h>

#include "config/config.h"
#include "upkeep/keeper.h"

namespace tessera::keeper {

class ThreadHost final : public KeeperHost {
 public:
  explicit ThreadHost(Config config);

  std::unique_ptr<Running> spawn(Start start) override;
  void log(Severity severity, const std::string& line) override;

 private:
  Config config_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace tessera::keeper
