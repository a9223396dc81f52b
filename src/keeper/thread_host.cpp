#include "keeper/thread_host.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "keeper/etcd_coordinator.h"

namespace tessera::keeper {
namespace {

class WorkerThread final : public KeeperHost::Running {
 public:
  WorkerThread(const Config& config, KeeperHost::Start start)
      : thread_([this, &config, start = std::move(start)] { run(config, start); }) {}

  ~WorkerThread() override {
    loop_.post([this] { stopping_ = true; });
    thread_.join();
  }

 private:
  void run(const Config& config, const KeeperHost::Start& start) {
    EtcdCoordinator coordinator(loop_, config);
    const std::unique_ptr<Running> work = start(loop_, coordinator);
    while (!stopping_) loop_.turn();
  }

  net::Loop loop_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace

ThreadHost::ThreadHost(Config config)
    : config_(std::move(config)),
      logger_(std::make_shared<spdlog::logger>("keeper", std::make_shared<spdlog::sinks::stderr_sink_mt>())) {
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
}

std::unique_ptr<KeeperHost::Running> ThreadHost::spawn(Start start) {
  return std::make_unique<WorkerThread>(config_, std::move(start));
}

void ThreadHost::log(Severity severity, const std::string& line) {
  switch (severity) {
    case Severity::kInfo:
      return logger_->info("{}", line);
    case Severity::kWarning:
      return logger_->warn("{}", line);
    case Severity::kError:
      return logger_->error("{}", line);
  }
}

}  // namespace tessera::keeper
