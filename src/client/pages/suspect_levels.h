#pragma once

#include <numeric>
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

// Those of a level that a head has dropped, or that none will come to name.
inline SuspectLevel all_pages(Word id, uint64_t count, int64_t restored_ms = 0) {
  SuspectLevel level{id, std::vector<uint32_t>(count), restored_ms};
  std::iota(level.pages.begin(), level.pages.end(), 0);
  return level;
}

}  // namespace tessera
