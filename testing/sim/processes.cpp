#include "sim/processes.h"

#include "format/directory.h"
#include "remote/attendance.h"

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
  server_.emplace(thread(), region(), kSecret, [this, started = machine.world.now()] {
    return wire::Load{.host = host(),
                      .uptime_ns = static_cast<uint64_t>((machine.world.now() - started) / 1ns),
                      .busy_ns = static_cast<uint64_t>(busy / 1ns),
                      .threads = 1,
                      .bytes_sent = bytes_sent};
  });
  server_->watch_generation(generation_);
  start_host();
}

void ServerProcess::start_host() {
  host_.emplace(thread(), *server_, turn_bytes_);
  if (interleave_odds_ != 0) {
    host_->interleave([this](wire::Verb verb) -> std::optional<Duration> {
      Dice& dice = machine.world.dice;
      // A cut waits for the thread of the other connection, which may have lost its core.
      if (verb == wire::Verb::kCut) return dice.any_scale(2us, 2ms);
      if (!dice.one_in(interleave_odds_)) return std::nullopt;
      return dice.one_in(30) ? dice.any_scale(50us, 2ms) : dice.any_scale(1us, 50us);
    });
  }
  machine.network.listen(thread(), [this](const Network::OpenStream& open) { host_->accept(open); });
}

RegionOffset place_of_stamp(const char* region) {
  const auto header = load<RegionHeader>(&region[kRegionHeaderAt]);
  const Directory directory(header.shards, header.view_bytes);
  const Attendance::Reading reading{.regular = load<Word>(&region[directory.stamp()])};
  return reading.has_regular_stamp() ? directory.stamp() : directory.first_stamp();
}

void ServerProcess::go_back(const std::string& snapshot) {
  machine.world.trace(Detail::kEvents, "{} goes back to a snapshot", machine.name);
  // An empty server that no keeper has met loses nothing, and may yet join in this life.
  if (bytes_in(region()) != snapshot) {
    undone_lives_[load<ProgressWord>(&region()[kProgressAt]).life] =
        load<StampWord>(&snapshot[place_of_stamp(snapshot.data())]).lapses;
  }
  machine.network.reset_connections(machine);
  start_host();  // What is on its way over those connections must not be applied either.
  snapshot.copy(region().data(), snapshot.size());
}

bool ServerProcess::is(const Member& member, const View& view) const {
  if (incarnation() != member.incarnation) return false;
  const auto undone = undone_lives_.find(member.life);
  if (undone == undone_lives_.end()) return true;
  const uint64_t lapses = load<StampWord>(&region_.get()[place_of_stamp(region_.get())]).lapses;
  return load<ProgressWord>(&region_.get()[kProgressAt]).life == member.life && lapses != undone->second &&
         load<EpochWord>(&region_.get()[Directory::signs(view.shard)]).lapses == lapses;
}

void ServerProcess::destroy() {
  undone_lives_.clear();
  machine.network.stop_listening(machine);
  host_.reset();
  server_.reset();
  region_ = new_region();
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

  Duration cpu_time() override { return process_.computes ? process_.machine.world.now() : 0s; }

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
                  KeeperSettings{machine.name, kSecret, "", [this] { return listed_servers; }});
}

void KeeperProcess::destroy() {
  keeper_.reset();
  threads_.clear();
}

std::unique_ptr<KeeperHost::Running> KeeperProcess::spawn(Start start) {
  return std::make_unique<Worker>(*this, start);
}

void KeeperProcess::wake(Env& thread, std::weak_ptr<Signal> signal) {
  if (const std::shared_ptr<Signal> alive = signal.lock()) alive->notify();
  dynamic_cast<Thread&>(thread).wake();
}

Duration KeeperProcess::cpu_time_of_this_thread() {
  const Duration now = machine.world.now();
  return is_busy ? (now / 20s * 16s) + std::min<Duration>(now % 20s, 16s) : 0s;
}

void KeeperProcess::log(Severity /*severity*/, const std::string& line) {
  machine.world.trace(Detail::kEvents, "{}: {}", machine.name, line);
  advises_recovery = advises_recovery || line.find("recover-etcd") != std::string::npos;
}

}  // namespace tessera::sim
