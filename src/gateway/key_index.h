// Numbers keys in the order in which they first come. It allocates nothing for each key, as
// std::unordered_map would.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/bytes.h"

namespace tessera::gateway {

class KeyIndex {
 public:
  size_t size() const { return keys_.size(); }
  Bytes operator[](size_t number) const { return keys_[number]; }

  // Returns size() for a key that is not there.
  size_t find(Bytes key) const {
    if (slots_.empty()) return std::ranges::find(keys_, key) - keys_.begin();
    const uint32_t found = slots_[slot_of(key)];
    return found == kFree ? size() : found;
  }

  // Returns the key's number. Its bytes must last until it is dropped.
  size_t add(Bytes key) {
    if (slots_.empty()) {
      if (const size_t found = find(key); found < size()) return found;
    } else if (uint32_t& slot = slots_[slot_of(key)]; slot != kFree) {
      return slot;
    } else {
      slot = static_cast<uint32_t>(size());
    }
    keys_.push_back(key);
    if (size() > kSearchedKeys && 2 * size() > slots_.size()) rebuild();
    return size() - 1;
  }

  // Drops all but the first `count` keys.
  void truncate(size_t count) {
    keys_.resize(count);
    slots_.clear();
    if (count > kSearchedKeys) rebuild();
  }

 private:
  // Up to this many, a search is cheaper than a hash table.
  static constexpr size_t kSearchedKeys = 8;
  static constexpr uint32_t kFree = UINT32_MAX;

  size_t slot_of(Bytes key) const {
    size_t slot = std::hash<Bytes>()(key) & (slots_.size() - 1);
    while (slots_[slot] != kFree && keys_[slots_[slot]] != key) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  void rebuild() {
    slots_.assign(std::bit_ceil(8 * size()), kFree);
    for (uint32_t number = 0; number < size(); ++number) slots_[slot_of(keys_[number])] = number;
  }

  std::vector<Bytes> keys_;
  std::vector<uint32_t> slots_;  // Empty while there are few keys.
};

}  // namespace tessera::gateway
