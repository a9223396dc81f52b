// Runs a shard's jobs side by side on its one thread, a bounded step of each at a time.
//
// A job names the lanes that its steps occupy, and two steps run together only if they share none. Now and
// then all steps must end, so that the keeper can look at the servers and change the view. The first job is
// the urgent one: it goes on taking steps for as long as any other is still finishing its last. A job that
// `goes_on` does so too, but only beside steps that would have been taken without it, so that the two end.
#pragma once

#include <functional>
#include <vector>

#include "verbs/env.h"

namespace tessera {

class Lanes {
 public:
  struct Job {
    uint32_t lanes = 0;  // As bits.
    // When its next step may begin, or Time::max(). It is asked only while its lanes are free.
    std::function<Time()> due;
    // Yields false if it was interrupted or could not do its work.
    std::function<Task<bool>()> step;
    bool goes_on = false;
  };
  enum class Verdict : uint8_t { kGoOn, kWindDown, kStop };

  Lanes(Env& env, std::vector<Job> jobs);

  // Gives each job that is due a step. It goes on until none is due or running, one has failed, or `verdict`
  // ends it. Yields when a job is next due.
  Task<Time> run(std::function<Verdict()> verdict);

 private:
  struct State {
    Job job;
    Time not_before;
  };

  // Starts the job's step if it can, and otherwise lowers `next` to when it is due.
  void consider(State& state, Scope& steps, Time& next);
  Task<> take_step(State& state);

  Env& env_;
  std::vector<State> jobs_;
  std::vector<size_t> order_;  // Of all jobs but the first: the one that has waited longest leads.
  Signal ended_;
  uint32_t busy_ = 0;
  uint32_t going_on_ = 0;  // The lanes of the jobs that go on,
  uint32_t holding_ = 0;   // and of the steps beside which they may.
  uint64_t steps_begun_ = 0;
  uint64_t steps_ended_ = 0;
  bool failed_ = false;
};

}  // namespace tessera
