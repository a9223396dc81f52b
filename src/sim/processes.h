// The shipping memory server and keeper, each on a simulated machine. Killing one destroys its objects.
#pragma once

#include "format/spec.h"
#include "memserver/server.h"
#include "sim/etcd.h"
#include "upkeep/keeper.h"

namespace tessera::sim {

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
  ServerProcess(Machine& its_machine, uint64_t region_bytes, size_t turn_bytes)
      : Process(its_machine), region_(region_bytes / kWordBytes), turn_bytes_(turn_bytes) {}

  // Zero unless it is running.
  uint64_t incarnation() const { return server_ ? server_->incarnation() : 0; }
  MutableBytes region() { return mutable_bytes_in(region_); }
  // Names the servers that fail together.
  const std::string& domain() const { return role.rack.empty() ? role.address : role.rack; }

  ServerSpec role;

 private:
  void build() override;
  void destroy() override;

  std::vector<Word> region_;
  size_t turn_bytes_;
  std::optional<memserver::Server> server_;
};

class KeeperProcess final : public Process, KeeperHost {
 public:
  KeeperProcess(Machine& its_machine, Etcd& etcd, uint32_t writers_per_home)
      : Process(its_machine), etcd_(etcd), writers_per_home_(writers_per_home) {}

  // The main one first.
  const std::vector<Thread*>& threads() const { return threads_; }

  bool advises_recovery = false;  // Its log has said that etcd must be recovered.

 private:
  class Worker;

  void build() override;
  void destroy() override;
  std::unique_ptr<Running> spawn(Start start) override;
  void log(Severity severity, const std::string& line) override;

  Etcd& etcd_;
  uint32_t writers_per_home_;
  std::vector<Thread*> threads_;
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<Keeper> keeper_;
};

}  // namespace tessera::sim
