// Bounds what a server holds for peers that do not take their replies as fast as they ask for them.
//
// That is the replies and the verbs behind them, whether a session, the encryption or the kernel has them,
// since a cgroup counts them all. As their sum nears a budget, turns get shorter, and a connection whose
// replies are still in the kernel gets none. A peer that reads its replies is served whatever the others
// hold.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/bytes.h"

namespace tessera::memd {

// One connection's part of that sum.
class Backlog {
 public:
  using Sum = std::atomic<uint64_t>;

  static constexpr uint64_t kBudgetBytes = 12 * kMiB;
  // Beyond the budget, each connection may have a turn of this size, and as much in the kernel.
  static constexpr uint64_t kLeastBytes = 4 * kKiB;

  Backlog(Sum& sum, int socket) : sum_(sum), socket_(socket) {}
  Backlog(const Backlog&) = delete;
  ~Backlog() { charge(0); }

  // How many bytes a turn may move each way now. After a 0, the socket has an event once that has changed.
  uint64_t begin_turn();
  // `held_bytes` are those in this process. `awaits_input` says that nothing else would bring another turn.
  void end_turn(uint64_t sent_bytes, uint64_t held_bytes, bool awaits_input);

 private:
  uint64_t left() const {
    return kBudgetBytes - std::min(kBudgetBytes, sum_.load(std::memory_order_relaxed));
  }
  void ask_kernel();
  void charge(uint64_t bytes);
  bool awaits_kernel();
  void set_mark(int bytes);

  Sum& sum_;
  const int socket_;
  uint64_t charged_ = 0;
  uint64_t in_kernel_ = 0;  // At most. What is on its way counts only until the kernel is asked.
  int mark_ = 0;
};

}  // namespace tessera::memd
