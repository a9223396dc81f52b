// A simulated machine with its own clocks, and the threads on it, each of which is an Env.
#pragma once

#include <deque>
#include <string>

#include "sim/world.h"

namespace tessera::sim {

class Machine;
class Network;

// Something that has events for a thread's next turn.
class Pollable {
 public:
  virtual void deliver() = 0;

 protected:
  ~Pollable() = default;

 private:
  friend class Thread;
  bool queued_ = false;
};

class Thread final : public Env, Alarm {
 public:
  explicit Thread(Machine& machine);

  Time now() override;
  int64_t wall_ms() override;
  uint64_t random() override { return random_.next(); }
  std::unique_ptr<Stream> connect(const std::string& address, StreamEvents& events) override;

  Machine& machine() const { return machine_; }
  // The thread whose turn this is, if any.
  static Thread* current() { return current_; }

  // Ask for a turn. Call wake() after touching the thread's objects from outside it.
  void wake();
  void notify(Pollable& source);
  // Takes that turn at once if the thread is free, which saves an event. Not from inside a turn.
  void interrupt(Pollable& source);

  void stall(Duration span);
  // Call it once the thread's objects are destroyed. It never turns again.
  void stop();

  // Runs last in each turn, where a program would look at its results.
  std::function<void()> after_turn;
  // The longest that a turn keeps the thread busy. A client that polls once a tick has a long one.
  Duration turn_cost = 10us;

 private:
  void ring() override;
  void wake_at(Duration when);
  void turn();
  bool runnable() const;

  static inline Thread* current_ = nullptr;
  Machine& machine_;
  World& world_;
  Random random_;
  std::vector<Pollable*> ready_;
  std::vector<Pollable*> delivering_;
  Duration busy_until_{};
  Duration wake_at_ = Duration::max();
  bool stopped_ = false;
};

class Machine {
 public:
  Machine(World& its_world, Network& its_network, uint32_t its_index, std::string its_name);

  // It lasts as long as the machine, because events point at it.
  Thread& new_thread() { return threads_.emplace_back(*this); }

  // Pauses nest.
  void pause() { ++pauses_; }
  void resume();
  bool paused() const { return pauses_ > 0; }

  Time clock() const;
  // The true time at which clock() will have reached `time`.
  Duration when(Time time) const;
  void set_clock_rate(double rate);
  int64_t wall_ms() const;
  void set_wall_error(int64_t error_ms) { wall_error_ms_ = error_ms; }
  // How much the monotonic clock has gained, over all the times that it ran fast.
  Duration clock_gain() const;
  // How much it has lost, over all the times that it ran slow.
  Duration clock_loss() const;

  Duration link_delay{};           // Added to all that it sends or receives.
  uint64_t link_bytes_per_ms = 0;  // Each way, with one queue for all its connections. 0 is no limit.
  uint32_t loss_percent = 0;       // Of its packets, each way.
  Duration sends_until{};
  Duration receives_until{};
  Duration etcd_delay{};  // Added to each of its calls of etcd.
  World& world;
  Network& network;
  const uint32_t index;
  const std::string name;

 private:
  void wake_threads();

  std::deque<Thread> threads_;
  int pauses_ = 0;
  double rate_ = 1;
  Duration rate_since_{};
  Time clock_then_;
  int64_t wall_error_ms_ = 0;
  Duration gain_then_{0};
  Duration loss_then_{0};
};

}  // namespace tessera::sim
