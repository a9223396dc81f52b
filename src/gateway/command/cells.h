// The keys that a batch of commands works on, each once.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>

#include "base/check.h"
#include "gateway/command/cell.h"
#include "gateway/command/refusal.h"

namespace tessera::gateway {

class Cells {
 public:
  using Items = std::span<tessera_item* const>;
  using Contents = boost::container::small_vector<Cell, 1>;

  // Adds a key unless it is there. Its bytes must last until clear().
  void declare(Bytes key) {
    if (index_of(key) < size()) return;
    keys_.push_back(key);
    while (size() > kFewKeys && tags_.size() < size()) tags_.push_back(tag_of(keys_[tags_.size()]));
  }
  void clear() {
    keys_.clear();
    tags_.clear();
  }
  size_t size() const { return keys_.size(); }
  Bytes key(size_t index) const { return keys_[index]; }
  size_t index_of(Bytes key) const {
    if (tags_.empty()) return std::ranges::find(keys_, key) - keys_.begin();
    const char tag = tag_of(key);
    size_t index = tags_.find(tag);
    while (index < size() && keys_[index] != key) index = tags_.find(tag, index + 1);
    return std::min(index, size());
  }

  // Begins a run of commands, with an item for each key. The cells' memory counts on the account, with
  // `loaded_bytes` for the values that they point at.
  void load(Items items, Account& account, size_t loaded_bytes) {
    cells_.resize(items.size());
    for (size_t i = 0; i < items.size(); ++i) cells_[i].load(*items[i]);
    charge_ = Charge(account);
    loaded_bytes_ = loaded_bytes;
  }
  // The cells stay for the next load(), which saves making them.
  void release() {
    for (Cell& cell : cells_) cell.release();
    charge_ = {};
  }

  Cell& at(size_t index) { return cells_[index]; }
  Cell& operator[](Bytes key) {
    const size_t index = index_of(key);
    TESSERA_CHECK(index < cells_.size(), "a command used a key that its entry in the table does not name");
    return cells_[index];
  }
  const Contents& contents() const { return cells_; }
  void restore(Contents earlier) { cells_ = std::move(earlier); }

  // Throws a Shortage if the cells, and so many more bytes, have outgrown the gateway's memory.
  void check_memory(size_t more_bytes = 0) {
    size_t bytes = loaded_bytes_ + more_bytes;
    for (const Cell& cell : cells_) bytes += cell.held_bytes();
    if (!charge_.ask(bytes)) throw Shortage();
  }

 private:
  static constexpr size_t kFewKeys = 4;
  static char tag_of(Bytes key) { return static_cast<char>(std::hash<Bytes>()(key)); }

  boost::container::small_vector<Bytes, 1> keys_;
  std::string tags_;  // A byte of each key's hash, unless they are few.
  Contents cells_;
  size_t loaded_bytes_ = 0;
  Charge charge_;
};

}  // namespace tessera::gateway
