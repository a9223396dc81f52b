#include "sim/machine.h"

#include "sim/network.h"

namespace tessera::sim {
namespace {

constexpr int64_t kWallAtStartMs = 1'800'000'000'000;

Duration scaled(Duration span, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(span.count()) * factor));
}

}  // namespace

Thread::Thread(Machine& machine) : machine_(machine), world_(machine.world), random_(world_.dice.next()) {
  wake();
}

Time Thread::now() { return machine_.clock(); }
int64_t Thread::wall_ms() { return machine_.wall_ms(); }

std::unique_ptr<Stream> Thread::connect(const std::string& address, StreamEvents& events) {
  return machine_.network.connect(*this, address, events);
}

void Thread::wake() {
  if (current_ != this) wake_at(world_.now());
}

void Thread::notify(Pollable& source) {
  if (!std::exchange(source.queued_, true)) ready_.push_back(&source);
  wake();
}

void Thread::interrupt(Pollable& source) {
  if (!runnable() || world_.now() < busy_until_) return notify(source);
  if (!std::exchange(source.queued_, true)) ready_.push_back(&source);
  turn();
}

void Thread::stall(Duration span) { busy_until_ = std::max(busy_until_, world_.now() + span); }

void Thread::stop() {
  stopped_ = true;
  after_turn = nullptr;
}

bool Thread::runnable() const { return !stopped_ && !machine_.paused(); }

void Thread::wake_at(Duration when) {
  when = std::max({when, busy_until_, world_.now()});
  if (stopped_ || when >= wake_at_) return;
  wake_at_ = when;
  world_.at(when, *this);
}

void Thread::ring() {
  if (world_.now() != wake_at_) return;  // An earlier request replaced this one.
  wake_at_ = Duration::max();
  if (!runnable()) return;
  if (world_.now() < busy_until_) return wake_at(busy_until_);
  turn();
}

void Thread::turn() {
  current_ = this;
  delivering_.swap(ready_);
  if (delivering_.size() > 1) std::swap(delivering_.front(), world_.dice.among(delivering_));
  for (Pollable* source : delivering_) {
    source->queued_ = false;
    source->deliver();
  }
  delivering_.clear();
  run_timers();
  if (after_turn) after_turn();
  current_ = nullptr;

  stall(world_.dice.between(turn_cost / 8, turn_cost));
  if (!ready_.empty()) return wake();
  if (const std::optional<Time> next = next_timer()) wake_at(machine_.when(*next));
}

Machine::Machine(World& its_world, Network& its_network, uint32_t its_index, std::string its_name)
    : world(its_world),
      network(its_network),
      index(its_index),
      name(std::move(its_name)),
      clock_then_(world.dice.any_scale(1s, 1000h)) {}

void Machine::resume() {
  if (--pauses_ == 0) wake_threads();
}

void Machine::wake_threads() {
  for (Thread& thread : threads_) thread.wake();
}

Time Machine::clock() const { return clock_then_ + scaled(world.now() - rate_since_, rate_); }

Duration Machine::when(Time time) const {
  if (time <= clock()) return world.now();
  return rate_since_ + scaled(std::min<Duration>(time - clock_then_, 1000h) + 1ns, 1 / rate_) + 1ns;
}

void Machine::set_clock_rate(double rate) {
  gain_then_ = clock_gain();
  loss_then_ = clock_loss();
  clock_then_ = clock();
  rate_since_ = world.now();
  rate_ = rate;
  wake_threads();
}

int64_t Machine::wall_ms() const { return kWallAtStartMs + (world.now() / 1ms) + wall_error_ms_; }

Duration Machine::clock_gain() const {
  return gain_then_ + scaled(world.now() - rate_since_, std::max(rate_ - 1, 0.0));
}

Duration Machine::clock_loss() const {
  return loss_then_ + scaled(world.now() - rate_since_, std::max(1 - rate_, 0.0));
}

}  // namespace tessera::sim
