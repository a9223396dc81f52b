#include "keeper/lanes.h"

#include <algorithm>

namespace tessera {
namespace {

constexpr Duration kAfterFailure = 5ms;
constexpr Duration kLongestWait = 100ms;

}  // namespace

Lanes::Lanes(Env& env, std::vector<Job> jobs) : env_(env), ended_(env) {
  for (Job& job : jobs) {
    if (!jobs_.empty()) order_.push_back(jobs_.size());
    going_on_ |= job.goes_on ? job.lanes : 0;
    jobs_.push_back({std::move(job)});
  }
}

Task<> Lanes::take_step(State& state) {
  ++steps_begun_;
  busy_ |= state.job.lanes;
  if (!co_await state.job.step()) {
    failed_ = true;
    state.not_before = env_.now() + kAfterFailure;
  }
  busy_ &= ~state.job.lanes;
  holding_ &= busy_;
  ++steps_ended_;
  ended_.notify();
}

void Lanes::consider(State& state, Scope& steps, Time& next) {
  if ((busy_ & state.job.lanes) != 0) return;
  const Time due = env_.now() < state.not_before ? state.not_before : state.job.due();
  if (due <= env_.now()) return steps.spawn(take_step(state));
  next = std::min(next, due);
}

Task<Time> Lanes::run(std::function<Verdict()> verdict) {
  Scope steps;
  State& urgent = jobs_.front();
  failed_ = false;
  for (Verdict so_far = Verdict::kGoOn;;) {
    const uint64_t ended_before = steps_ended_;
    Time next = Time::max();
    if (so_far == Verdict::kGoOn || (so_far == Verdict::kWindDown && busy_ != 0))
      consider(urgent, steps, next);
    for (State& state : jobs_) {
      if (so_far == Verdict::kWindDown && state.job.goes_on && holding_ != 0) consider(state, steps, next);
    }
    for (size_t place = 0, left = order_.size(); so_far == Verdict::kGoOn && left > 0; --left) {
      const uint64_t begun_before = steps_begun_;
      consider(jobs_[order_[place]], steps, next);
      if (steps_begun_ == begun_before) {
        ++place;
      } else {
        const auto rest = std::span(order_).subspan(place);
        std::ranges::rotate(rest, rest.begin() + 1);
      }
    }
    if (so_far == Verdict::kGoOn || (busy_ & ~going_on_ & ~urgent.job.lanes) != 0)
      holding_ = busy_ & ~going_on_;
    // A step that never had to wait may have another behind it.
    if (steps_ended_ != ended_before || (so_far != Verdict::kGoOn && busy_ == 0)) next = env_.now();
    if (busy_ == 0) co_return next;
    // Never zero, which would go on in this turn, before the connections have been heard.
    co_await ended_.wait_at_most(
        std::max<Duration>(std::min(next, env_.now() + kLongestWait) - env_.now(), 1ns));
    so_far = std::max({so_far, verdict(), failed_ ? Verdict::kWindDown : Verdict::kGoOn});
  }
}

}  // namespace tessera
