#include "sim/polls.h"

#include <algorithm>
#include <utility>

namespace tessera::sim {

Polls::Seen Polls::begin(const std::string& key, tessera_request& get) {
  const Seen& seen = keys_[key].seen;
  get.if_changed = 1;
  get.version = seen.version;
  return seen;
}

bool Polls::end(const std::string& key, const Seen& known, const checker::Operation& get,
                std::span<const checker::Operation> history, checker::Time now, tessera_result& result) {
  Key& state = keys_[key];
  if (std::exchange(result.repeated, 0) != 0) {
    result.value = {known.value.data(), known.value.size()};
    result.expires_at_ms = known.expires_at_ms;
  } else if (result.status == TESSERA_OK) {
    state.seen = {result.version, {result.value.data, result.value.size}, result.expires_at_ms};
  }
  const uint64_t absence = result.status == TESSERA_ABSENT ? std::exchange(result.version, {}).number : 0;
  if (absence == 0) return true;
  if (std::exchange(state.absence, absence) != absence) {
    state.absent_at = now;
    return true;
  }
  return std::ranges::none_of(history, [&](const checker::Operation& other) {
    return other.start > state.absent_at && other.end < get.start && other.status == TESSERA_OK &&
           !other.repeated && !other.result.version.none();
  });
}

}  // namespace tessera::sim
