// Makes a cut: one instant of the whole cluster, which every write is either before or after.
//
// Each copy of each shard has a clock, which is a counter. A write reads one, and stamps its frame with it. A
// cut raises every clock to a new odd number, and once all have answered, to the next even number. A write
// that reads an odd number waits. So by the time that any write gets the higher stamp, no write can get a
// lower one any more, and the writes with lower stamps include all that those depend on.
//
// A write waits only for a few milliseconds. It then takes the odd number as its stamp, which voids the cut.
#pragma once

#include "client/routing/cluster.h"

namespace tessera::backup {

// Every stamp is below it.
constexpr uint32_t kAnyStamp = ~uint32_t{0};

struct Cut {
  uint32_t odd = 0;  // It holds the writes whose stamps are below this.
  int64_t time_ms = 0;

  // What the clocks show afterwards. Other processes of the same backup learn of the cut from that.
  ClockWord last_word() const { return ClockWord(odd + 1, time_ms); }
  static std::optional<Cut> shown_by(ClockWord word) {
    if (word.cut_at_ms() == 0) return std::nullopt;
    return Cut{word.value() - 1, static_cast<int64_t>(word.cut_at_ms())};
  }
};

// The epoch in which each shard is being followed, or 0 for one that is left out.
using Epochs = std::vector<Epoch>;
// For a shard that another process follows.
constexpr Epoch kAnyEpoch{~uint32_t{0}};

// Empty if a shard has left that epoch, a server did not answer, or another backup got in between.
Task<std::optional<Cut>> make_cut(Cluster& cluster, Epochs epochs);

}  // namespace tessera::backup
