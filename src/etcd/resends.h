// Decides for a whole process when a call to etcd is sent again. See journal/wide-clusters.md.
//
// A request that was forwarded to a leader who has just died is never answered, so only another copy lets a
// failover commit right after an election. But an etcd that is merely slow has to work through every copy. So
// the late calls take turns to send one scout, and the rest follow once an answer has overtaken them.
#pragma once

#include "verbs/env.h"

namespace tessera::etcd {

// For calls of one kind, since reads overtake commits without any being lost.
class Resends {
 public:
  static constexpr Duration kBetweenScouts = 250ms;
  static constexpr Duration kLongestPatience = 2s;

  enum class Step : uint8_t {
    kWait,
    kScout,   // Try the member that is scouts() places after the call's first.
    kFollow,  // Try the member that answered last.
  };

  // For a call that began at `began`, and whose last copy left at `sent_at`.
  Step next_step(Time began, Time sent_at, Time now) {
    if (now < began + patience_ || now < sent_at + kBetweenScouts) return Step::kWait;
    if (newest_answered_ >= sent_at + kBetweenScouts) return Step::kFollow;
    if (now < next_scout_) return Step::kWait;
    next_scout_ = now + kBetweenScouts;
    ++scouts_;
    return Step::kScout;
  }

  void note_answer(Time sent_at, Time now) {
    newest_answered_ = std::max(newest_answered_, sent_at);
    patience_ = std::min(3 * (now - sent_at), kLongestPatience);
    scouts_ = 0;
  }

  // Since the last answer.
  size_t scouts() const { return scouts_; }

 private:
  Duration patience_{0};
  Time newest_answered_;  // When that copy was sent.
  Time next_scout_;
  size_t scouts_ = 0;
};

}  // namespace tessera::etcd
