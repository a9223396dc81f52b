// The shipping memory server and keeper, each on a simulated machine. Killing one destroys its objects.
#pragma once

#include <cstdlib>
#include <set>

#include "format/view.h"
#include "keeper/keeper.h"
#include "memserver/stream_host.h"
#include "sim/etcd.h"

namespace tessera::sim {

// Of the one that counts, in a server's memory or a snapshot of it.
RegionOffset place_of_stamp(const char* region);

constexpr const char* kSecret = "simulated";

class Process {
 public:
  explicit Process(Machine& its_machine) : machine(its_machine) {}
  virtual ~Process() = default;

  bool running() const { return thread_ != nullptr; }
  // Powers the machine on, if it was off.
  void start();
  // Its connections close, and new ones are refused.
  void kill();
  // It falls silent.
  void lose_power();
  // One or the other, by the seed.
  void crash();

  Machine& machine;

 protected:
  Thread& thread() const { return *thread_; }

 private:
  virtual void build() = 0;
  virtual void destroy() = 0;

  Thread* thread_ = nullptr;
};

class ServerProcess final : public Process {
 public:
  ServerProcess(Machine& its_machine, uint64_t region_bytes, size_t turn_bytes, uint32_t interleave_odds)
      : Process(its_machine),
        region_bytes_(region_bytes),
        turn_bytes_(turn_bytes),
        interleave_odds_(interleave_odds) {}

  // Zero unless it is running.
  uint64_t incarnation() const { return server_ ? server_->incarnation() : 0; }
  uint64_t host() const { return machine.index + 1; }
  MutableBytes region() { return {region_.get(), region_bytes_}; }
  // Names the servers that fail together.
  const std::string& domain() const { return role.rack.empty() ? role.address : role.rack; }

  std::string snapshot() { return std::string(bytes_in(region())); }
  // The machine keeps its incarnation. Connections that have been used since the snapshot cannot go on.
  void go_back(const std::string& snapshot);
  // As the hypervisor of some machines does, before they run on.
  void report_restore() { ++generation_; }
  // Whether it is running, and has what that member of the shard had, or has been given that again.
  bool is(const Member& member, const View& view) const;

  ServerSpec role;
  // It reports this processor time, and this traffic beyond its own.
  Duration busy{0};
  uint64_t bytes_sent = 0;

 private:
  void build() override;
  void destroy() override;
  void start_host();

  // Large regions are mostly never touched, and calloc leaves those pages alone.
  using Zeros = std::unique_ptr<char, decltype(&std::free)>;
  Zeros new_region() const { return {static_cast<char*>(std::calloc(region_bytes_, 1)), &std::free}; }

  uint64_t region_bytes_;
  Zeros region_ = new_region();
  std::map<uint64_t, uint64_t> undone_lives_;  // With the lapses that each went back to.
  std::atomic<uint64_t> generation_ = 0;
  size_t turn_bytes_;
  uint32_t interleave_odds_;
  std::optional<memserver::Server> server_;
  std::optional<memserver::StreamHost> host_;
};

class KeeperProcess final : public Process, public KeeperHost {
 public:
  KeeperProcess(Machine& its_machine, Etcd& etcd) : Process(its_machine), etcd_(etcd) {}

  // The main one first, and then the helper.
  const std::vector<Thread*>& threads() const { return threads_; }

  Thread& helper_thread() { return *threads_.at(1); }
  // The thread of the worker that was started last.
  Thread& last_worker() { return *threads_.back(); }
  bool wind_down() { return keeper_->wind_down(); }
  const HealthBoard& board() const { return keeper_->board(); }
  Keeper::Health health() const { return keeper_->health(); }

  std::vector<std::string> listed_servers;  // In its configuration file.
  uint64_t descriptors = ~uint64_t{0};      // The limit that it is told of.
  bool computes = false;                    // Its workers use processor time, even while they are stalled.
  bool is_busy = false;           // Its shards seem to need crews, but for a few seconds now and then.
  bool advises_recovery = false;  // Its log has said that etcd must be recovered.

 private:
  class Worker;

  void build() override;
  void destroy() override;
  std::unique_ptr<Running> spawn(Start start) override;
  void wake(Env& thread, std::weak_ptr<Signal> signal) override;
  Duration cpu_time_of_this_thread() override;
  uint64_t descriptor_limit() const override { return descriptors; }
  void log(Severity severity, const std::string& line) override;

  Etcd& etcd_;
  std::vector<Thread*> threads_;
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<Keeper> keeper_;
};

}  // namespace tessera::sim
