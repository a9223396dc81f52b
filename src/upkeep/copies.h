// A keeper's reads and writes of a shard's copies: ranges and slots.
#pragma once

#include "upkeep/tenure.h"

namespace tessera {

// How many slots a pass over an index takes at a time.
constexpr uint64_t kSlotsPerStep = 32768;

void read_range(Round& round, Tenure& tenure, const Copy& copy, uint64_t offset, MutableBytes into);
void write_range(Round& round, Tenure& tenure, const Copy& copy, uint64_t offset, Bytes bytes);

// Reads consecutive words, and takes the salt off.
Task<bool> read_words(Tenure& tenure, const Copy& copy, uint64_t offset, std::span<Word> into);
Task<bool> write_words(Tenure& tenure, const Copy& copy, uint64_t offset, std::vector<Word> words);

// Reads scattered slots, with the salt still on.
void read_slot(Round& round, Tenure& tenure, Link& link, const Copy& copy, uint32_t index, Word& stored);
void write_slot(Round& round, Tenure& tenure, Link& link, const Copy& copy, uint32_t index, Slot slot);

// A pass over an index, kSlotsPerStep slots at a time.
class IndexWalk {
 public:
  explicit IndexWalk(Tenure& tenure, uint64_t first = 0) : tenure_(tenure), first_(first) {}

  bool more() const { return first_ < tenure_.layout().slots(); }
  // Reads this step's slots on one copy.
  Task<bool> read(const Copy& copy);
  std::span<Sighting> slots() { return slots_; }
  // Returns where the next step starts.
  uint64_t advance() { return first_ += slots_.size(); }

 private:
  Tenure& tenure_;
  uint64_t first_;
  std::vector<Sighting> slots_;
};

// Fills slots [first, end) with unused ones.
Task<bool> clear_slots(Tenure& tenure, const Copy& copy, uint64_t first, uint64_t end, uint64_t version);

// Replaces a slot that is damaged on `copy` with that of another complete copy, if one has it intact.
Task<bool> borrow_slot(Tenure& tenure, const Copy& copy, Sighting& seen);

// Copies up to kSlotsPerStep slots, from `first`, without their claims.
Task<bool> copy_slots(Tenure& tenure, const Copy& from, std::vector<Copy> to, uint64_t first);

}  // namespace tessera
