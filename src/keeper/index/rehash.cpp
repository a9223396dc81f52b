#include "keeper/index/rehash.h"

#include "base/check.h"
#include "keeper/index/key_tags.h"

namespace tessera {
namespace {

using Progress = Rehash::Progress;

constexpr uint64_t kLogBytesPerStep = 4 * kMiB;
// Each lap of catching up takes in what changed during the last. The pause comes after a lap of so few slots,
// or after so many laps if writers keep up with the keeper.
constexpr size_t kShortLap = 4096;
constexpr int kMostLaps = 6;

CopyLayout layout_after(View view, const RehashPlan& plan) {
  ++view.epoch;
  plan.apply_to(view);
  return CopyLayout(view);
}

}  // namespace

Rehash::Rehash(ShardOwner& owner, SegmentTable& segments, Extents& extents, RehashPlan plan, Losses losses)
    : owner_(owner),
      segments_(segments),
      extents_(extents),
      losses_(losses),
      epoch_(owner.view().epoch),
      plan_(std::move(plan)),
      layout_(layout_after(owner.view(), plan_)),
      copies_(owner.view().copies),
      counted_(*segments.counted_copy()),
      next_slot_{plan_.begin, 0} {
  TESSERA_PROBE("rehash begun");
  owner.slot_watch().start(owner.layout().index().tables(plan_.begin, plan_.end));
}

Rehash::~Rehash() {
  owner_.slot_watch().stop();
  extents_.release_second_index();
}

Task<Progress> Rehash::step() {
  if (stage_ == Stage::kTakeMemory) return take_memory();
  if (stage_ == Stage::kWriteImage) return write_image();
  return stage_ < Stage::kWriteImage ? walk_index() : catch_up();
}

Task<Progress> Rehash::take_memory() {
  const auto is_new = [&](const IndexPart& part) { return part.epoch > epoch_; };
  uint64_t wanted = 0;
  for (const IndexPart& part : layout_.index().parts())
    wanted += is_new(part) ? extents_of(part, owner_.geometry()) : 0;
  std::vector<Copy> taken = copies_;
  for (Copy& copy : taken) copy.extents.clear();
  if (!co_await extents_.take_second_index(taken, wanted)) co_return Progress::kNoMemory;

  const IndexMap& before = owner_.layout().index();
  for (size_t i = 0; i < copies_.size(); ++i) {
    const std::span old = std::span(owner_.view().copies[i].extents).subspan(layout_.extents_before_index());
    std::span<const uint32_t> fresh = taken[i].extents;
    std::vector<uint32_t>& extents = copies_[i].extents;
    extents.resize(layout_.extents_before_index());
    for (const IndexPart& part : layout_.index().parts()) {
      const uint64_t count = extents_of(part, owner_.geometry());
      const auto source = is_new(part) ? std::exchange(fresh, fresh.subspan(count))
                                       : old.subspan(before.part_at(part.begin).first_extent);
      std::ranges::copy(source.first(count), std::back_inserter(extents));
    }
  }
  image_.emplace(before.tables(plan_.begin, plan_.end), layout_.index().tables(plan_.begin, plan_.end),
                 owner_.env().random());
  stage_ = losses_ != Losses::kNone ? Stage::kFindLost : Stage::kCopyKeys;
  co_return Progress::kGoesOn;
}

Task<Progress> Rehash::walk_index() {
  if (!image_->is_laid_out()) {
    image_->lay_out_more();
    co_await sleep_for(owner_.env(), 1ns);
    co_return Progress::kGoesOn;
  }
  IndexWalk walk(owner_, next_slot_, std::min(kSlotsPerStep, owner_.geometry().extent_bytes / kWordBytes),
                 plan_.end);
  IndexWalk saved = walk;
  bool read = true;
  TaskGroup reads(owner_.env());
  reads.spawn(walk.read(owner_.home()), read);
  if (stage_ == Stage::kCopyKeys) reads.spawn(saved.read(counted_), read);
  co_await reads.join();
  if (!read) co_return Progress::kInterrupted;
  Progress progress = Progress::kGoesOn;
  if (stage_ == Stage::kCopyKeys) {
    TESSERA_PROBE("rehash copies keys");
    progress = co_await mirror(walk.slots(), saved.slots());
  } else {
    for (const SlotAt seen : walk.slots()) {
      if (!seen.slot.lost() || !walk.vouches_for(seen)) continue;
      losses_ == Losses::kDropGivenUp&& seen.slot.given_up() ? image_->drop_lost(seen)
                                                             : image_->add_lost(seen);
    }
  }
  next_slot_ = walk.advance();
  if (!walk.more()) {
    next_slot_ = {plan_.begin, 0};
    if (stage_ == Stage::kFindLost)
      std::ranges::copy_if(image_->slots(), std::back_inserter(new_lost_slots_), &Slot::lost);
    stage_ = stage_ == Stage::kFindLost ? Stage::kCopyKeys : Stage::kWriteImage;
  }
  co_return progress;
}

Task<Progress> Rehash::mirror(std::span<const SlotAt> slots, std::span<const SlotAt> saved) {
  std::vector<SlotAt> new_keys;
  for (size_t i = 0; i < slots.size(); ++i) {
    const SlotAt seen = slots[i];
    const Slot next = seen.slot.lost() ? Slot() : seen.slot;
    if (next != saved[i].slot && (next.full() || saved[i].slot.full())) {
      unsaved_[seen.index] = {saved[i].slot, next};
    } else if (stage_ != Stage::kCopyKeys) {
      unsaved_.erase(seen.index);
    }
    const IndexImage::Update update = image_->update(seen);
    if (update == IndexImage::Update::kImpossible) co_return Progress::kUnreadable;
    if (update == IndexImage::Update::kNewKey) new_keys.push_back(seen);
  }
  const KeyTags tags = co_await read_key_tags(owner_, segments_, new_keys, usual_key_bytes_);
  if (owner_.disturbed()) co_return Progress::kInterrupted;

  for (size_t i = 0; i < tags.size(); ++i) {
    const SlotAt seen = new_keys[i];
    if (const std::optional<KeyTag> tag = tags[i]) {
      if (!image_->add_key(seen, *tag)) co_return Progress::kTooSmall;
      continue;
    }
    // If the record was merely moved after the slot was read, the slot will differ next time.
    const Slot slot = seen.slot.with_claims(0);
    if (std::exchange(unidentified_[seen.index], slot) == slot) co_return Progress::kUnreadable;
    owner_.slot_watch().note(seen.index);
  }
  co_return Progress::kGoesOn;
}

Task<Progress> Rehash::write_image() {
  const SlotRuns::Run run = image_->numbers().from_rank(static_cast<uint32_t>(image_->copied()));
  const auto part = image_->slots().subspan(
      run.rank, std::min<uint64_t>(2 * kSlotsPerStep, layout_.index().slots_from(run.first)));
  image_->copied_up_to(run.rank + part.size());
  if (image_->copied() == image_->slots().size()) {
    TESSERA_PROBE("rehash writes its last slots");
    stage_ = Stage::kCatchUp;
  }
  // No record of the old tables can be replayed into these, so the number after each version is free.
  std::vector<Deed> deeds(part.size());
  for (size_t i = 0; i < deeds.size(); ++i) deeds[i] = image_->deed(run.rank + i);
  bool written = true;
  TaskGroup writes(owner_.env());
  for (const Copy& copy : copies_)
    writes.spawn(write_anchored(owner_, layout_, copy, run.first, part, deeds), written);
  co_await writes.join();
  co_return written ? Progress::kGoesOn : Progress::kInterrupted;
}

Task<Progress> Rehash::catch_up() {
  if (!unread_chunks_.empty()) {
    // Those that fail are read again in the pause, if they are still there.
    co_await read_some_chunks();
    left_in_lap_ = refreshed_in_lap_ = owner_.slot_watch().size();
    co_return owner_.disturbed() ? Progress::kInterrupted : Progress::kGoesOn;
  }
  if (left_in_lap_ > 0) {
    left_in_lap_ -= std::min<size_t>(left_in_lap_, kSlotsPerStep);
    co_return co_await refresh_some_slots();
  }
  if (laps_ >= kMostLaps || (laps_ > 0 && refreshed_in_lap_ <= kShortLap)) {
    TESSERA_PROBE("rehash ready");
    stage_ = Stage::kReady;
    co_return Progress::kGoesOn;
  }
  ++laps_;
  ChunkTable table;
  if (!co_await read_chunk_table(owner_, copies_.front(), table)) co_return Progress::kInterrupted;
  list_chunks(table);
  left_in_lap_ = refreshed_in_lap_ = owner_.slot_watch().size();
  co_return Progress::kGoesOn;
}

void Rehash::list_chunks(const ChunkTable& table) {
  table_ = table;
  unread_chunks_.clear();
  for (uint32_t unit = 0; unit < table.size(); ++unit) {
    const ChunkEntry entry(table[unit]);
    // The frames of an open chunk may yet be published, so reading them now would prove nothing.
    const bool closed = !entry.open() || TESSERA_MUTANT(rehash_reads_open_chunks);
    if (entry.units() > 0 && closed && !read_chunks_.contains({unit, entry.nonce()}))
      unread_chunks_.push_back(unit);
  }
}

Task<bool> Rehash::read_some_chunks() {
  std::vector<uint32_t> heads;
  for (uint64_t bytes = 0; !unread_chunks_.empty() && bytes < kLogBytesPerStep; unread_chunks_.pop_back()) {
    heads.push_back(unread_chunks_.back());
    bytes += ChunkEntry(table_[heads.back()]).units() * owner_.geometry().log_unit_bytes;
  }
  std::vector<ChunkBytes> chunks;
  if (!co_await read_chunks(owner_, copies_.front(), table_, heads, false, scratch_, chunks)) co_return false;
  const auto note = [&](Bytes record, uint64_t) {
    const Record header = RecordCodec::peek_logged(record.data());
    if (owner_.layout().names_a_slot(header.slot, header.epoch)) owner_.slot_watch().note(header.slot);
  };
  bool whole = true;
  for (size_t i = 0; i < chunks.size(); ++i) {
    const bool read = chunks[i].for_each_record(owner_.codec(), false, note) ||
                      chunks[i].for_each_record(owner_.codec(), true, note);
    if (read) read_chunks_.emplace(heads[i], chunks[i].entry.nonce());
    whole = whole && read;
  }
  co_return whole;
}

Task<Progress> Rehash::refresh_some_slots() {
  const std::vector<SlotIndex> changed = owner_.slot_watch().take(kSlotsPerStep);
  const std::array sources{owner_.home(), counted_};
  std::vector<Word> stored(sources.size() * changed.size());
  Round reading;
  for (size_t i = 0; i < stored.size(); ++i) {
    const Copy& copy = sources[i / changed.size()];
    read_slot(reading, owner_, owner_.link(copy), copy, changed[i % changed.size()], stored[i]);
  }
  if (!co_await reading) co_return Progress::kInterrupted;
  std::vector<SlotAt> slots(stored.size());
  for (size_t i = 0; i < stored.size(); ++i)
    slots[i] = {changed[i % changed.size()], Slot(stored[i] ^ sources[i / changed.size()].mask())};
  const Progress progress =
      co_await mirror(std::span(slots).first(changed.size()), std::span(slots).last(changed.size()));
  if (progress != Progress::kGoesOn) co_return progress;

  const std::vector<SlotIndex> changes = image_->take_changes();
  Round writing;
  for (const Copy& copy : copies_) {
    Link& link = owner_.link(copy);
    const Word mask = copy.mask();
    for (const SlotIndex rank : changes) {
      const Slot slot = image_->slots()[rank];
      const SlotIndex index = image_->numbers().from_rank(rank).first;
      writing.write(link, layout_.locate(copy, layout_.slot(index)), bytes_of(slot.word() ^ mask));
      writing.write(link, layout_.locate(copy, layout_.anchor(index)), bytes_of(Anchor(slot)));
      if (layout_.has_deed(index))
        writing.write(link, layout_.locate(copy, layout_.deed(index)), bytes_of(image_->deed(rank)));
    }
  }
  co_return co_await writing ? Progress::kGoesOn : Progress::kInterrupted;
}

void Rehash::correct_count() {
  segments_.note_rehash(plan_.begin, plan_.end);
  if (TESSERA_MUTANT(rehash_skips_count)) return;
  for (const auto& [index, change] : unsaved_) segments_.replace(index, change.first, change.second);
  const SlotIndex any = owner_.layout().index().table_at(plan_.begin).first;
  for (const Slot slot : new_lost_slots_) segments_.replace(any, Slot(), slot);
}

Task<Progress> Rehash::finish(const ChunkTable& sealed, View& next) {
  TESSERA_CHECK(ready() && next.epoch == epoch_ + 1, "the shard has changed since the rehash began");
  if (std::ranges::any_of(sealed, [](Word word) { return ChunkEntry(word).unknown(); }))
    co_return Progress::kUnreadable;
  list_chunks(sealed);
  while (!unread_chunks_.empty()) {
    if (!co_await read_some_chunks()) co_return Progress::kUnreadable;
  }
  while (owner_.slot_watch().size() > 0) {
    if (const Progress progress = co_await refresh_some_slots(); progress != Progress::kGoesOn)
      co_return progress;
  }
  TESSERA_PROBE("index rehashed");
  if (losses_ == Losses::kDropGivenUp && !TESSERA_MUTANT(drop_without_doubt)) {
    TESSERA_PROBE("given-up slots dropped");
    next.unmarked_loss = std::max(next.losses_accepted, next.loss.number);
  }
  next.copies = copies_;
  plan_.apply_to(next);
  correct_count();
  co_return Progress::kGoesOn;
}

}  // namespace tessera
