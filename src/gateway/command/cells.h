// The keys that a batch of commands works on.
#pragma once

#include <vector>

#include "base/check.h"
#include "gateway/command/cell.h"
#include "gateway/key_index.h"

namespace tessera::gateway {

class Cells {
 public:
  // Adds a key unless it is there. Its bytes must last until it is dropped. This moves the cells, so all keys
  // must be declared before any cell is loaded.
  void declare(Bytes key) {
    if (keys_.add(key) < cells_.size()) return;
    key_bytes_ += key.size();
    cells_.emplace_back();
  }

  // Drops all but the first `count` keys.
  void truncate(size_t count) {
    for (size_t i = count; i < size(); ++i) key_bytes_ -= keys_[i].size();
    keys_.truncate(count);
    cells_.resize(count);
    if (count == 0) charge_ = {};
  }

  size_t size() const { return keys_.size(); }
  Bytes key(size_t index) const { return keys_[index]; }
  Cell& at(size_t index) { return cells_[index]; }
  bool fits_a_transaction() const {
    return size() <= TESSERA_MAX_TRANSACTION_KEYS && key_bytes_ <= TESSERA_MAX_TRANSACTION_KEY_BYTES;
  }

  // Returns size() for a key that has not been declared.
  size_t position(Bytes key) const { return keys_.find(key); }

  // The key must have been declared.
  Cell& operator[](Bytes key) {
    const size_t index = position(key);
    TESSERA_CHECK(index < size(), "a command used a key that its table entry does not name");
    return cells_[index];
  }

  // Counts the cells' memory on this account from now on, and `loaded_bytes` for the values that they point
  // at. Throws an Overrun if that is too much.
  void charge(Account& account, size_t loaded_bytes) {
    charge_ = Charge(account);
    grow_to(loaded_bytes);
  }

  // To be told of each cell that a command has used. Throws an Overrun if the cells have become too large.
  void check_memory(Cell& used) {
    const size_t held = used.held_bytes();
    grow_to(charge_.bytes() + held - std::exchange(used.charged_bytes, held));
  }

  // Frees the cells' memory, and leaves them absent.
  void release() {
    for (Cell& cell : cells_) std::exchange(cell, {});
    charge_ = {};
  }

 private:
  static constexpr size_t kMaxBytes = 128 * kMiB;

  void grow_to(size_t bytes) {
    if (bytes > kMaxBytes)
      throw Overrun("ERR the keys of one atomic step need more than 128 MiB in the gateway");
    if (!charge_.ask(bytes)) throw Shortage();
  }

  KeyIndex keys_;
  std::vector<Cell> cells_;
  size_t key_bytes_ = 0;
  Charge charge_;
};

}  // namespace tessera::gateway
