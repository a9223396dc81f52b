#include "gateway/pubsub/audience.h"

#include <mutex>

#include "base/glob.h"
#include "tessera/tessera.h"

namespace tessera::gateway {

void Audience::add(uint32_t kind, Bytes name) {
  const std::scoped_lock lock(mutex_);
  ++counts_.at(kind)[std::string(name)];
  ++total_;
}

void Audience::remove(uint32_t kind, Bytes name) {
  const std::scoped_lock lock(mutex_);
  const auto found = counts_.at(kind).find(name);
  if (--found->second == 0) counts_.at(kind).erase(found);
  --total_;
}

int64_t Audience::of(uint32_t kind, Bytes channel) const {
  if (total_ == 0) return 0;
  const std::shared_lock lock(mutex_);
  const auto found = counts_.at(kind).find(channel);
  int64_t count = found != counts_.at(kind).end() ? found->second : 0;
  if (kind == TESSERA_SHARDED) return count;
  for (const auto& [pattern, subscribers] : counts_[TESSERA_PATTERN])
    count += glob_matches(pattern, channel) ? subscribers : 0;
  return count;
}

}  // namespace tessera::gateway
