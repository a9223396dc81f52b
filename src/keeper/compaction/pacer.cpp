#include "keeper/compaction/pacer.h"

#include <algorithm>
#include <cmath>

#include "format/directory.h"

namespace tessera {
namespace {

// Enough for the next fold, with room left in which a writer finds a run at once.
constexpr double kWantedBacklog = 0.55;
constexpr double kLeastPaceUs = 250;
// Doublings for an error of the whole log: at once, and for each second that it lasts.
constexpr double kPresentGain = 4;
constexpr double kLastingGain = 30;

}  // namespace

void Pacer::observe(Time now, double backlog, bool after_fold) {
  const double error = std::min(backlog, 1.0) - kWantedBacklog;
  if (error > 0 && !after_fold) return;
  const Duration span = std::min<Duration>(now - std::exchange(observed_at_, now), 200ms);
  level_ = std::clamp(level_ + (kLastingGain * error * std::chrono::duration<double>(span).count()), 0.0,
                      std::log2(LogSigns::kLongestPaceUs / kLeastPaceUs));
  boost_ = kPresentGain * error;
}

uint64_t Pacer::pace_us() const {
  return level_ > 0 ? static_cast<uint64_t>(kLeastPaceUs * std::exp2(level_ + boost_)) : 0;
}

}  // namespace tessera
