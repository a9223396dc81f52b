#include "gateway/execute/rivalry.h"

namespace tessera::gateway {
namespace {

constexpr float kMostShare = 0.03F;
constexpr float kKeysOfShare = 256;
// Writers that were answered together pause together, and the first to return sees no rival.
constexpr Duration kLull = 50ms;

}  // namespace

void Rivalry::begin_write(Bytes key, Time now) {
  now_ = now;
  key_ = std::hash<Bytes>()(key);
  since_rival_ = meet(key_, true);
  if (since_rival_ > std::max(shared_.settings.least_rivalry, shared_.runs.usual_write())) return;
  contended_key_ = key_;
  contended_until_ = now + kLull;
}

bool Rivalry::allows_run() const { return since_rival_ > reach_of_a_run() && share_ <= kMostShare; }

bool Rivalry::take_for_run(size_t key, bool writes) { return meet(key, writes) > reach_of_a_run(); }

// Its intents stay for about as long again as it takes.
Duration Rivalry::reach_of_a_run() const {
  return std::max(shared_.settings.least_rivalry, 2 * shared_.runs.usual_run());
}

Duration Rivalry::meet(size_t key, bool writes) {
  const Duration since = shared_.writers.since_rival(key, connection_, now_);
  if (writes) shared_.writers.note(key, connection_, now_);
  share_ += ((since <= reach_of_a_run() ? 1.0F : 0.0F) - share_) / kKeysOfShare;
  return since;
}

}  // namespace tessera::gateway
