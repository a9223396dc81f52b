// Tells whether a byte of a connection's input has surely arrived within the last minute. When it was read
// says nothing of that, since the process may have been frozen. Only a time at which the socket was empty
// does.
#pragma once

#include <algorithm>
#include <vector>

#include "verbs/env.h"

namespace tessera::gateway {

class Arrivals {
 public:
  static constexpr Duration kRecent = 1min;

  void note_read(size_t bytes) { read_bytes_ += bytes; }
  bool wants_a_look(Time now) const { return looks_.empty() || now >= looks_.back().at + kBetweenLooks; }
  // All that had arrived by then has been read.
  void note_empty(Time at) {
    if (!wants_a_look(at)) return;
    std::erase_if(looks_, [at](const Look& look) { return look.at + kRecent < at; });
    looks_.push_back({at, read_bytes_});
  }
  // Whether that holds for so many of the last bytes that were read.
  bool are_recent(size_t bytes, Time now) const {
    return std::ranges::any_of(looks_, [&](const Look& look) {
      return now <= look.at + kRecent && look.read_bytes + bytes <= read_bytes_;
    });
  }

 private:
  static constexpr Duration kBetweenLooks = 10s;

  struct Look {
    Time at;
    uint64_t read_bytes;
  };

  uint64_t read_bytes_ = 0;
  std::vector<Look> looks_;
};

}  // namespace tessera::gateway
