// The keys that a batch of commands works on.
#pragma once

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "gateway/command/cell.h"
#include "gateway/command/refusal.h"

namespace tessera::gateway {

class Cells {
 public:
  // Adds a key unless it is there, and returns its position. Its bytes must last until clear(). This moves
  // the cells, so all keys must be declared before any cell is loaded.
  size_t declare(Bytes key) {
    const size_t index = position(key);
    if (index == size()) {
      keys_.push_back(key);
      cells_.emplace_back();
    }
    return index;
  }
  void clear() {
    keys_.clear();
    cells_.clear();
  }

  size_t size() const { return keys_.size(); }
  Bytes key(size_t index) const { return keys_[index]; }
  Cell& at(size_t index) { return cells_[index]; }
  // The key must have been declared.
  Cell& operator[](Bytes key) {
    const size_t index = position(key);
    TESSERA_CHECK(index < size(), "a command used a key that its table entry does not name");
    return cells_[index];
  }

  // Starts a run of commands. The cells' memory counts on this account, with `loaded_bytes` for the values
  // that they point at.
  void begin(Account& account, size_t loaded_bytes) {
    charge_ = Charge(account);
    loaded_bytes_ = loaded_bytes;
    undecided_ = false;
  }
  // Throws a Shortage if the cells have outgrown the gateway's memory.
  void check_memory(size_t more_bytes = 0) {
    size_t bytes = loaded_bytes_ + more_bytes;
    for (const Cell& cell : cells_) bytes += cell.held_bytes();
    if (!charge_.ask(bytes)) throw Shortage();
  }
  // Frees the cells' memory, and leaves them absent.
  void release() {
    for (Cell& cell : cells_) std::exchange(cell, {});  // An assignment would leave the strings their memory.
    charge_ = {};
  }

  // A script could not start. Its client will load it, and send it again with the same request id.
  void leave_undecided() { undecided_ = true; }
  bool is_undecided() const { return undecided_; }

 private:
  size_t position(Bytes key) const { return std::ranges::find(keys_, key) - keys_.begin(); }

  std::vector<Bytes> keys_;
  std::vector<Cell> cells_;
  size_t loaded_bytes_ = 0;
  Charge charge_;
  bool undecided_ = false;
};

}  // namespace tessera::gateway
