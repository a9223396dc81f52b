// How many subscribers this gateway has, which is what PUBLISH answers. Any thread may use it.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <shared_mutex>
#include <string>

#include "base/bytes.h"

namespace tessera::gateway {

// A `kind` is 0, TESSERA_PATTERN or TESSERA_SHARDED.
constexpr size_t kChannelKinds = 3;

class Audience {
 public:
  void add(uint32_t kind, Bytes name);
  void remove(uint32_t kind, Bytes name);
  // Those that get a message of that channel.
  int64_t of(uint32_t kind, Bytes channel) const;

 private:
  mutable std::shared_mutex mutex_;
  std::array<std::map<std::string, int64_t, std::less<>>, kChannelKinds> counts_;
  std::atomic<size_t> total_ = 0;
};

}  // namespace tessera::gateway
