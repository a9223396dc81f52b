#include "verbs/env.h"

namespace tessera {

void Timer::at(Time when) {
  cancel();
  when_ = when;
  env_.timed_.insert(*this);
}

void Timer::after(Duration delay) { at(env_.now() + delay); }

void Timer::soon() {
  cancel();
  env_.soon_.push_back(*this);
}

void Timer::at_turn_end() {
  cancel();
  env_.last_.push_back(*this);
}

void Timer::cancel() {
  ListHook::unlink();
  set_base_hook::unlink();
}

void Env::run_timers() {
  if (!timed_.empty()) {
    const Time time = now();
    while (!timed_.empty() && timed_.begin()->when_ <= time) timed_.begin()->soon();
  }
  while (!soon_.empty() || !last_.empty()) {
    Timer& timer = soon_.empty() ? last_.front() : soon_.front();
    timer.cancel();
    timer.action_();
  }
}

std::optional<Time> Env::next_timer() const {
  if (!soon_.empty() || !last_.empty()) return Time{};
  if (timed_.empty()) return std::nullopt;
  return timed_.begin()->when_;
}

Signal::Wait::Wait(Env& env, Signal* signal, std::optional<Duration> limit)
    : timer_(env, [this] { resume_task(waiter_); }) {
  if (signal != nullptr) signal->waiting_.push_back(*this);
  if (limit) *limit > Duration::zero() ? timer_.after(*limit) : timer_.soon();
}

void Signal::notify() {
  for (; !waiting_.empty(); waiting_.pop_front()) waiting_.front().timer_.soon();
}

Task<> TaskGroup::join() {
  while (!scope_.empty()) co_await finished_.wait();
}

Task<> TaskGroup::run(Task<> task) {
  co_await task;
  finished_.notify();
}

Task<> TaskGroup::note_failure(Task<bool> task, bool& good) {
  if (!co_await task) good = false;
}

}  // namespace tessera
