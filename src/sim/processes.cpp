#include "sim/processes.h"

namespace tessera::sim {

void Process::start() {
  if (running()) return;
  machine.world.trace(Detail::kEvents, "start {}", machine.name);
  machine.network.power_on(machine);
  thread_ = &machine.new_thread();
  build();
}

void Process::kill() {
  if (!running()) return;
  machine.world.trace(Detail::kEvents, "kill {}", machine.name);
  destroy();
  std::exchange(thread_, nullptr)->stop();
}

void Process::lose_power() {
  machine.world.trace(Detail::kEvents, "power off {}", machine.name);
  machine.network.power_off(machine);
  kill();
}

void Process::crash() {
  if (machine.world.dice.one_in(2)) return kill();
  lose_power();
}

void ServerProcess::build() {
  server_.emplace(thread(), region(), kSecret, turn_bytes_);
  machine.network.listen(thread(), [this](const Network::OpenStream& open) { server_->accept(open); });
}

void ServerProcess::destroy() {
  machine.network.stop_listening(machine);
  server_.reset();
  std::ranges::fill(region_, Word{});
}

class KeeperProcess::Worker final : public Running {
 public:
  Worker(KeeperProcess& process, const Start& start)
      : process_(process),
        thread_(process.machine.new_thread()),
        coordinator_(process.etcd_.connect(thread_)),
        work_(start(thread_, *coordinator_)) {
    process.threads_.push_back(&thread_);
  }

  ~Worker() override {
    work_.reset();
    thread_.stop();
    std::erase(process_.threads_, &thread_);
  }

 private:
  KeeperProcess& process_;
  Thread& thread_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<Running> work_;
};

void KeeperProcess::build() {
  threads_ = {&thread()};
  coordinator_ = etcd_.connect(thread());
  keeper_.emplace(thread(), *coordinator_, static_cast<KeeperHost&>(*this),
                  KeeperSettings{machine.name, kSecret, writers_per_home_});
}

void KeeperProcess::destroy() {
  keeper_.reset();
  threads_.clear();
}

std::unique_ptr<KeeperHost::Running> KeeperProcess::spawn(Start start) {
  return std::make_unique<Worker>(*this, start);
}

void KeeperProcess::log(Severity /*severity*/, const std::string& line) {
  machine.world.trace(Detail::kEvents, "{}: {}", machine.name, line);
  advises_recovery = advises_recovery || line.find("recover-etcd") != std::string::npos;
}

}  // namespace tessera::sim
