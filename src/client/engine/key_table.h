// Finds the operation that a new request of the same key can join.
#pragma once

#include <utility>

#include "base/pool.h"
#include "format/hash.h"

namespace tessera {

// A hash table that chains its items through their `next_in_table`. An item also has `hash()` and `key()`.
template <class Item>
class KeyTable {
 public:
  // Returns an item of this key, or null.
  Item* find(KeyHash hash, Bytes key) {
    Item* item = head(hash);
    while (item != nullptr && (item->hash() != hash || item->key() != key)) item = item->next_in_table;
    return item;
  }

  void add(Item& item) {
    if (++size_ > heads_.size() / 2) grow();
    chain(item);
  }

  bool empty() const { return size_ == 0; }
  void prefetch() const {
    pool::prefetch(static_cast<const void*>(heads_.data()),
                   std::min<size_t>(heads_.size() * sizeof(void*), 8192));
  }

  // A table that is mostly unused shrinks, so that this costs no more than filling it did.
  void clear() {
    heads_.assign(std::clamp(std::bit_ceil(4 * size_), kLeastHeads, heads_.size()), nullptr);
    size_ = 0;
  }

  void remove(const Item& item) {
    Item** place = &head(item.hash());
    while (*place != &item) place = &(*place)->next_in_table;
    *place = item.next_in_table;
    --size_;
  }

 private:
  static constexpr size_t kLeastHeads = 32;

  Item*& head(KeyHash hash) { return heads_[hash.low & (heads_.size() - 1)]; }
  void chain(Item& item) { item.next_in_table = std::exchange(head(item.hash()), &item); }

  void grow() {
    for (Item* item : std::exchange(heads_, PooledVector<Item*>(2 * heads_.size()))) {
      while (item != nullptr) chain(*std::exchange(item, item->next_in_table));
    }
  }

  PooledVector<Item*> heads_ = PooledVector<Item*>(kLeastHeads);
  size_t size_ = 0;
};

}  // namespace tessera
