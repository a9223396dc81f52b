#include "keeperd/thread_host.h"

#include <pthread.h>
#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <sys/resource.h>
#include <unistd.h>

#include "etcd/etcd_coordinator.h"

namespace tessera::keeper {
namespace {

Duration read_clock(clockid_t clock) {
  timespec shown{};
  clock_gettime(clock, &shown);
  return (shown.tv_sec * 1s) + (shown.tv_nsec * 1ns);
}

class WorkerThread final : public KeeperHost::Running {
 public:
  WorkerThread(const std::shared_ptr<etcd::Session>& session, KeeperHost::Start start)
      : thread_([this, &session, start = std::move(start)] { run(session, start); }) {}

  ~WorkerThread() override {
    loop_.post([this] { stopping_ = true; });
    thread_.join();
  }

  Duration cpu_time() override {
    clockid_t clock{};
    return pthread_getcpuclockid(thread_.native_handle(), &clock) == 0 ? read_clock(clock) : 0s;
  }

 private:
  void run(const std::shared_ptr<etcd::Session>& session, const KeeperHost::Start& start) {
    EtcdCoordinator coordinator(loop_, session);
    const std::unique_ptr<Running> work = start(loop_, coordinator);
    while (!stopping_) loop_.turn();
  }

  net::Loop loop_;
  bool stopping_ = false;
  std::thread thread_;
};

// It goes around stdio, whose lock a stalled write would hold while the program tries to exit.
class StandardError final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = TEMP_FAILURE_RETRY(::write(STDERR_FILENO, line.data(), line.size()));
  }
  void flush_() override {}
};

// The thread that writes log lines. Whoever reads standard error may stall, and then the oldest lines are
// dropped. It is never destroyed, because that would wait for such a reader.
const std::shared_ptr<spdlog::details::thread_pool>& log_thread() {
  constexpr size_t kMostWaitingLines = 1024;
  static const auto* const kThread =
      new auto(std::make_shared<spdlog::details::thread_pool>(kMostWaitingLines, 1));
  return *kThread;
}

}  // namespace

ThreadHost::ThreadHost(std::shared_ptr<etcd::Session> session)
    : session_(std::move(session)),
      logger_(std::make_shared<spdlog::async_logger>("keeper", std::make_shared<StandardError>(),
                                                     log_thread(),
                                                     spdlog::async_overflow_policy::overrun_oldest)) {
  logger_->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
}

ThreadHost::~ThreadHost() {
  logger_->flush();  // Once this request has left the queue, every line before it has been written.
  for (int waits = 0; waits < 100 && log_thread()->queue_size() > 0; ++waits)
    std::this_thread::sleep_for(10ms);
}

std::unique_ptr<KeeperHost::Running> ThreadHost::spawn(Start start) {
  try {
    return std::make_unique<WorkerThread>(session_, std::move(start));
  } catch (const std::system_error&) {
    return nullptr;
  }
}

void ThreadHost::wake(Env& thread, std::weak_ptr<Signal> signal) {
  dynamic_cast<net::Loop&>(thread).post([signal = std::move(signal)] {
    if (const std::shared_ptr<Signal> alive = signal.lock()) alive->notify();
  });
}

Duration ThreadHost::cpu_time_of_this_thread() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

uint64_t ThreadHost::descriptor_limit() const {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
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
