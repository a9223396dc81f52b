#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace tessera {

// Some pages of a level that its collection may no longer need.
struct SuspectLevel {
  Word id;
  std::vector<uint32_t> pages;
  std::optional<int64_t> dropped;  // See is_spared().
};
using SuspectLevels = std::vector<SuspectLevel>;

}  // namespace tessera
