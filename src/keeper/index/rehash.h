// Moves the keys of some tables of a shard's index to new parts, while clients go on using the old ones.
//
// 1. It copies those keys into an image in the keeper's memory, and writes that beside each copy's index.
// 2. It catches up with the slots that have changed meanwhile. A client changes a slot only after logging a
//    frame that names it, so the log lists those. The keeper notes the ones that it folds or moves itself.
// 3. In a pause of the shard, with the log sealed, it catches up once more, and the view names the new parts.
//
// So the pause depends on the chunks that were open, and not on the number of keys. Nothing refers to the new
// parts before that commit, and a rehash that fails at any step is simply dropped.
#pragma once

#include <set>

#include "keeper/index/index_image.h"
#include "keeper/index/rehash_plan.h"
#include "keeper/log_io.h"
#include "keeper/space/extents.h"

namespace tessera {

class Rehash {
 public:
  enum class Progress : uint8_t {
    kGoesOn,
    kInterrupted,
    kNoMemory,    // The copies' servers have no room for the new parts.
    kTooSmall,    // A key found its buckets full.
    kUnreadable,  // A slot, a record or the log is damaged, or out of reach.
  };

  // Lost slots take a pass of their own.
  enum class Losses : uint8_t {
    kNone,  // Meeting one ends in kUnreadable.
    kKeep,
    kDropGivenUp,  // See View::doubts_absence.
  };

  Rehash(ShardOwner& owner, SegmentTable& segments, Extents& extents, RehashPlan plan, Losses losses);
  Rehash(const Rehash&) = delete;
  ~Rehash();

  const RehashPlan& plan() const { return plan_; }
  const CopyLayout& layout() const { return layout_; }  // Once it has ended.
  // The copies have changed since it began.
  bool outdated() const {
    return owner_.view().epoch != epoch_ ||
           (owner_.layout().log_bytes() != layout_.log_bytes() && !TESSERA_MUTANT(rehash_outlasts_growth));
  }
  // Steps 1 and 2, a few MiB at a time.
  Task<Progress> step();
  bool ready() const { return stage_ == Stage::kReady; }
  // Step 3. `sealed` is the home's chunk table, with every chunk closed. If it yields kGoesOn, it has put the
  // new parts in `next`, and the count of keys and live bytes holds only if `next` is committed.
  Task<Progress> finish(const ChunkTable& sealed, View& next);
  const std::map<SlotIndex, Slot>& unidentified() const { return unidentified_; }

 private:
  enum class Stage : uint8_t { kTakeMemory, kFindLost, kCopyKeys, kWriteImage, kCatchUp, kReady };

  Task<Progress> take_memory();
  Task<Progress> walk_index();
  Task<Progress> write_image();
  Task<Progress> catch_up();
  // Lists closed chunks that have not been read yet.
  void list_chunks(const ChunkTable& table);
  // Notes the slots that some of them name. False if one was damaged, or has been folded meanwhile.
  Task<bool> read_some_chunks();
  Task<Progress> refresh_some_slots();
  // Takes live slots, and the same ones of the checkpoint that is counted.
  Task<Progress> mirror(std::span<const SlotAt> slots, std::span<const SlotAt> saved);
  void correct_count();

  ShardOwner& owner_;
  SegmentTable& segments_;
  Extents& extents_;
  Losses losses_;
  Epoch epoch_;
  RehashPlan plan_;
  CopyLayout layout_;
  std::vector<Copy> copies_;  // Those of the view, with the new parts in place of the old.
  Copy counted_;
  std::optional<IndexImage> image_;
  Stage stage_ = Stage::kTakeMemory;
  IndexPoint next_slot_;
  // The new checkpoints start level with the live index. These slots of the old one are not: each as it is
  // saved, and as it will be. Lost slots are counted off, and those that stand for them are counted in.
  std::map<SlotIndex, std::pair<Slot, Slot>> unsaved_;
  std::vector<Slot> new_lost_slots_;

  ChunkTable table_;
  std::vector<uint32_t> unread_chunks_;
  std::set<std::pair<uint32_t, uint64_t>> read_chunks_;  // Their first units and nonces.
  Scratch scratch_;
  uint64_t usual_key_bytes_ = 0;
  int laps_ = 0;
  size_t left_in_lap_ = 0;
  size_t refreshed_in_lap_ = 0;
  std::map<SlotIndex, Slot> unidentified_;  // Slots whose records could not be read the last time.
};

}  // namespace tessera
