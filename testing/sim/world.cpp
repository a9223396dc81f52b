#include "sim/world.h"

#include <algorithm>

namespace tessera::sim {

void World::at(Duration when, Alarm& alarm) {
  events_.push_back({std::max(when, now_), ++order_, &alarm});
  std::push_heap(events_.begin(), events_.end());
}

void World::after(Duration delay, std::function<void()> action) {
  if (idle_actions_.empty())
    idle_actions_.push_back(actions_.emplace_back(std::make_unique<Action>(*this)).get());
  idle_actions_.back()->function = std::move(action);
  at(now_ + delay, *idle_actions_.back());
  idle_actions_.pop_back();
}

void World::Action::ring() {
  const std::function<void()> action = std::exchange(function, nullptr);
  world.idle_actions_.push_back(this);
  action();
}

bool World::step(Duration end) {
  if (failure_) throw Violation(*failure_);
  if (events_.empty() || events_.front().when > end) {
    now_ = end;
    return false;
  }
  std::pop_heap(events_.begin(), events_.end());
  const Event event = events_.back();
  events_.pop_back();
  now_ = event.when;
  absorb(now_.count());
  event.alarm->ring();
  return true;
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now_ + limit;
  while (failure_ || !done()) {
    if (!step(end)) return false;
  }
  return true;
}

void World::run_for(Duration span) {
  run_until([] { return false; }, span);
}

void World::fail(const std::string& why, Harm harm) {
  if (!failure_) failure_.emplace(why, harm);
}

void World::print(const std::string& line) const {
  fmt::print("{:11.6f} {}\n", seconds(now_), line);
  std::fflush(stdout);  // A failed check aborts.
}

}  // namespace tessera::sim
