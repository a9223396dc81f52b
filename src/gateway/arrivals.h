// Tells whether a byte of a connection's input has surely arrived within the last minute. When it was read
// says nothing of that, since the process may have been frozen. Only a look at the socket before it came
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
  // By then the socket had received all that has been read, and so much more.
  void note_look(Time at, size_t unread_bytes) {
    const Look look{at, read_bytes_ + unread_bytes};
    if (at >= sample_.at + kBetweenLooks) {
      const bool flows = at < sample_.at + kRecent / 2 && read_bytes_ > sample_.bytes;
      flowing_samples_ = flows ? flowing_samples_ + 1 : 0;
      sample_ = look;
    }
    // Old bytes may be waiting on the client's machine behind a socket that has lately stood still.
    if (!wants_a_look(at) || (unread_bytes > 0 && flowing_samples_ < 2)) return;
    std::erase_if(looks_, [at](const Look& each) { return each.at + kRecent < at; });
    looks_.push_back(look);
  }
  // Of so many of the last bytes that were read.
  bool are_recent(size_t bytes, Time now) const {
    return std::ranges::any_of(looks_, [&](const Look& look) {
      return now <= look.at + kRecent && look.bytes + bytes <= read_bytes_;
    });
  }

 private:
  static constexpr Duration kBetweenLooks = 10s;

  struct Look {
    Time at;
    uint64_t bytes = 0;
  };

  uint64_t read_bytes_ = 0;
  std::vector<Look> looks_;
  Look sample_;  // The latest of all looks, even of those that date nothing.
  uint64_t flowing_samples_ = 0;
};

}  // namespace tessera::gateway
