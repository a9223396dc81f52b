// What a keeper announces in etcd, under a lease. It is rewritten only when it changes, which is rare.
#pragma once

#include <cstdint>
#include <string>

namespace tessera {

struct Heartbeat {
  static constexpr uint32_t kCannotTell = ~uint32_t{0};

  // The most servers of one group that do not answer the keeper, if that is more than the group can lose, or
  // else 0. A keeper that is cut off so badly may share no server with the others, so this cannot go in its
  // pulse.
  uint32_t blind_to = kCannotTell;
  // The highest such count that it has read of another keeper. A dead keeper's key lasts for seconds, so this
  // shows that it has been alive since that keeper's trouble began.
  uint32_t answers = 0;
  int64_t clock_error_s = 0;  // How far its machine's clock is ahead of the cluster's time.
  std::string release;

  friend bool operator==(const Heartbeat&, const Heartbeat&) = default;
  void fields(auto& io) {
    bool retired = false;
    io(blind_to, answers, clock_error_s, release, retired);
  }
};

}  // namespace tessera
