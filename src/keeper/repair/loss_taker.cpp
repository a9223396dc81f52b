#include "keeper/repair/loss_taker.h"

#include <deque>

#include "base/check.h"
#include "keeper/repair/slot_repair.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

constexpr uint64_t kBytesPerStep = 4 * kMiB;
constexpr size_t kRecordsPerStep = 4096;
constexpr Duration kRetry = 200ms;

}  // namespace

// Moves keep the order of the keys, so only the table that the pass was in may have to be done again.
void LossTaker::follow_moves() {
  const View& view = owner_.view();
  if (view.epoch - pass_->epoch != view.rehashes - pass_->rehashes) return;
  if (pass_->next_slot < kEndOfIndex &&
      owner_.layout().index().part_at(pass_->next_slot.position).epoch > pass_->epoch)
    pass_->next_slot.offset = 0;
  pass_->epoch = view.epoch;
  pass_->rehashes = view.rehashes;
}

Time LossTaker::due() {
  const View& view = owner_.view();
  if (pass_) follow_moves();
  // A new epoch may have another home, whose slots a replay has taken from the checkpoint.
  if (pass_ && (pass_->epoch != view.epoch || pass_->loss != view.loss.number)) drop_pass();
  const bool wanted = view.accepts_losses() || view.settles_losses();
  return wanted && owner_.certain() && segments_.estimated() ? retry_at_ : Time::max();
}

// It would be unreadable even with every member that the operator has not given up.
bool LossTaker::is_hopeless(const SegmentState& state) const {
  const View& view = owner_.view();
  const auto may_return = [&](uint32_t id) { return view.is_up(id) || !view.loss.lists_member(id); };
  // The operator has not seen what the end of such a member has cost.
  const auto ended_unlisted = [&](uint32_t id) { return view.member(id) == nullptr && may_return(id); };
  if (!view.accepts_losses() || std::ranges::any_of(state.segment.columns, ended_unlisted, &Column::member))
    return false;
  return (state.segment.damaged && view.loss.lists_segment(state.segment.id)) ||
         !state.segment.decodable(may_return);
}

// Only then does a read that fails prove anything.
bool LossTaker::has_all_that_is_left(const Segment& segment) const {
  return std::ranges::all_of(segment.columns, [&](const Column& column) {
    const Link* link = owner_.if_up(column.member);
    if (link != nullptr) return !link->failed();
    return !owner_.view().is_up(column.member) &&
           (owner_.view().loss.lists_member(column.member) || TESSERA_MUTANT(give_up_unlisted));
  });
}

bool LossTaker::is_in_pass(Slot slot) const {
  const std::optional<uint32_t> id = segment_of(owner_.geometry(), slot);
  return id && pass_->segments.contains(*id);
}

void LossTaker::begin_pass() {
  const Geometry& geometry = owner_.geometry();
  pass_ = {
      .epoch = owner_.view().epoch, .rehashes = owner_.view().rehashes, .loss = owner_.view().loss.number};
  std::vector<SegmentState*> hopeless;
  for (auto& [id, state] : segments_.all()) {
    if (is_hopeless(state)) hopeless.push_back(&state);
  }
  std::ranges::sort(hopeless, {}, &SegmentState::live_bytes);
  uint64_t free_extents = 0;
  for (const auto [member, free] : extents_.free_extents()) free_extents += free;
  // Half of this shard's share, which leaves the rest to folding.
  const uint64_t room =
      free_extents / geometry.columns() * geometry.segment_bytes() / shards_in_group(owner_.view()) / 2;
  uint64_t bytes = 0;
  for (SegmentState* state : hopeless) {
    const bool fits = pass_->segments.empty() || bytes + state->live_bytes <= room;
    if (!fits || state->doomed || state->writer != nullptr || !has_all_that_is_left(state->segment)) {
      pass_->leaves_some = true;
      continue;
    }
    bytes += state->live_bytes;
    state->open = false;
    state->given_up = true;
    pass_->segments.insert(state->segment.id);
  }
}

void LossTaker::drop_pass() {
  for (const uint32_t id : pass_->segments) segments_.find(id)->given_up = false;
  pass_.reset();
}

Task<StripeWriter::Result> LossTaker::step() {
  if (!pass_) {
    co_await extents_.refresh();
    begin_pass();
  }
  const auto still_hopeless = [&](uint32_t id) {
    return is_hopeless(*segments_.find(id)) && has_all_that_is_left(segments_.find(id)->segment);
  };
  if (!std::ranges::all_of(pass_->segments, still_hopeless) ||
      (pass_->segments.empty() && pass_->leaves_some)) {
    TESSERA_PROBE("an accepted loss waits");
    drop_pass();
    retry_at_ = owner_.env().now() + kRetry;
    co_return Result::kMoved;
  }

  IndexWalk walk(owner_, pass_->next_slot);
  if (!walk.more()) co_return co_await end_pass() ? Result::kMoved : Result::kInterrupted;
  if (!co_await walk.read(owner_.home())) co_return Result::kInterrupted;
  std::span<const SlotAt> slots = walk.slots();
  std::map<SlotIndex, Slot> unreadable;
  Result result = co_await salvage_records(slots, unreadable);
  if (result == Result::kMoved) result = co_await replace_slots(slots.size(), unreadable);
  if (result == Result::kMoved) pass_->next_slot = walk.advance(slots.size());
  if (result == Result::kNoRoom) drop_pass();
  if (result == Result::kNoRoom || result == Result::kDamagedSlot) retry_at_ = owner_.env().now() + kRetry;
  co_return result;
}

Task<> LossTaker::read_record(Segment segment, Salvage& salvage) {
  salvage.found = co_await tessera::salvage(owner_, segment, salvage.seen, salvage.bytes);
}

// Cuts `slots` down to what one step can do.
Task<StripeWriter::Result> LossTaker::salvage_records(std::span<const SlotAt>& slots,
                                                      std::map<SlotIndex, Slot>& unreadable) {
  std::deque<Salvage> records;
  std::map<uint32_t, Segment> sources;
  TaskGroup reads(owner_.env());
  size_t count = 0;
  for (uint64_t bytes = 0; count < slots.size() && bytes < kBytesPerStep && records.size() < kRecordsPerStep;
       ++count) {
    if (!is_in_pass(slots[count].slot)) continue;
    const uint32_t id = segment_place(owner_.geometry(), slots[count].slot.address()).id;
    const Segment& source = sources.try_emplace(id, segments_.find(id)->segment).first->second;
    reads.spawn(read_record(source, records.emplace_back(Salvage{.seen = slots[count]})));
    bytes += slots[count].slot.length();
  }
  slots = slots.first(count);
  co_await reads.join();
  // A read that failed for a passing reason must not cost a key.
  for (const auto& [id, source] : sources) {
    if (segments_.find(id)->segment.columns != source.columns || !has_all_that_is_left(source))
      co_return Result::kInterrupted;
  }
  if (owner_.disturbed()) co_return Result::kInterrupted;
  std::vector<Candidate> candidates;
  for (const Salvage& record : records) {
    if (record.found) candidates.push_back({record.bytes, record.seen.slot.address()});
    if (!record.found) unreadable[record.seen.index] = record.seen.slot.with_claims(0);
  }
  co_return co_await stripe_writer_.move_live(candidates);
}

// A new slot's version is above every number that the old one has granted. So the key's last writer cannot go
// on there, and no replay applies what it logs.
Slot LossTaker::replacement(SlotAt seen, Anchor anchor, const std::map<SlotIndex, Slot>& unreadable) const {
  const Slot slot = seen.slot;
  const SlotVersion above = SlotVersion{std::min<uint64_t>(slot.version() + kLargestStep + 1, kMaxVersion)};
  if (pass_->loss == 0) return slot.given_up() ? Slot::unused(above) : slot;
  const auto found = unreadable.find(seen.index);
  const bool is_unreadable = found != unreadable.end() && found->second == slot.with_claims(0);
  if (slot.given_up() || (!slot.lost() && !is_unreadable)) return slot;
  const Slot lost = slot.lost() ? slot : Slot::of_lost(above, slot.fingerprint(), RecordAddress{0});
  // Without its record, only the anchor can say that the slot's fingerprint is right.
  return (anchor.vouches_for(lost.as_given_up(above)) ? lost
                                                      : Slot::of_lost(above, std::nullopt, RecordAddress{0}))
      .as_given_up(above);
}

// The live slots go first. If this keeper dies before the checkpoints follow, its successor finds them
// behind.
Task<StripeWriter::Result> LossTaker::replace_slots(uint64_t count,
                                                    const std::map<SlotIndex, Slot>& unreadable) {
  auto guard = co_await segments_.slot_lock().lock();
  const Copy home = owner_.home();
  IndexWalk walk(owner_, pass_->next_slot, count);
  if (!co_await walk.read(home)) co_return Result::kInterrupted;
  const std::span<SlotAt> live = walk.slots();
  std::vector<SlotAt> changes;
  SlotVersion highest{};
  for (const SlotAt seen : live) {
    // It may point into these segments. A scrub has it repaired, or marked as lost.
    if (!seen.slot.intact() || (seen.slot.lost() && !walk.vouches_for(seen))) co_return Result::kDamagedSlot;
    const Slot next = replacement(seen, walk.anchor(seen.index), unreadable);
    if (is_in_pass(next)) co_return Result::kInterrupted;
    pass_->leaves_given_up = pass_->leaves_given_up || next.given_up();
    if (next == seen.slot) continue;
    changes.push_back({seen.index, next});
    highest = std::max(highest, next.version());
  }
  // A slot whose version is unknown starts again at kVersionJump above this, which must be above these too.
  if (highest >= owner_.view().restart_version + (kVersionJump / 2) &&
      !TESSERA_MUTANT(keep_restart_version)) {
    View next = owner_.view();
    next.restart_version = highest;
    if (!co_await owner_.commit(std::move(next))) co_return Result::kInterrupted;
  }

  std::vector<Word> found(changes.size());
  Round round;
  for (size_t i = 0; i < changes.size(); ++i) {
    const auto [index, next] = changes[i];
    round.cas(owner_.link(home), owner_.layout().locate(home, owner_.layout().slot(index)),
              live[index - walk.first()].slot.word() ^ home.mask(), next.word() ^ home.mask(), found[i]);
  }
  const bool answered = co_await round;
  bool all = true;
  for (size_t i = 0; i < changes.size(); ++i) {
    owner_.slot_watch().note(changes[i].index);
    Slot& slot = live[changes[i].index - walk.first()].slot;
    const bool swapped = found[i] == (slot.word() ^ home.mask());
    if (swapped) slot = changes[i].slot;
    pass_->changed_slots += swapped ? 1 : 0;
    all = all && swapped;
  }
  co_return answered&& all&& co_await align_checkpoints(live) ? Result::kMoved : Result::kInterrupted;
}

// An interrupted move can leave a checkpoint pointing into a segment that the live slot does not.
Task<bool> LossTaker::align_checkpoints(std::span<const SlotAt> live) {
  const Copy* counted = segments_.counted_copy();
  const uint64_t counted_salt = counted != nullptr ? counted->salt : 0;
  for (const Copy& standby : std::vector(owner_.standbys().begin(), owner_.standbys().end())) {
    IndexWalk checkpoint(owner_, pass_->next_slot, live.size());
    if (!co_await checkpoint.read(standby)) co_return false;
    Round round;
    bool changed = false;
    for (const auto [index, saved] : checkpoint.slots()) {
      const Slot now = live[index - checkpoint.first()].slot.with_claims(0);
      const bool matters = !saved.intact() || saved.lost() || now.lost() ||
                           (is_in_pass(saved) && !TESSERA_MUTANT(loss_ignores_checkpoints));
      if (saved == now || !matters) continue;
      if (!std::exchange(changed, true)) segments_.unseal_census();
      write_slot(round, owner_, owner_.link(standby), standby, index, now);
      if (standby.salt == counted_salt) segments_.replace(index, saved, now);
    }
    if (!co_await round) {
      segments_.recount();
      co_return false;
    }
    if (changed) segments_.save_census();
  }
  co_return true;
}

// No archiver gets the shard's changes while an earlier loss awaits its refill.
Task<bool> LossTaker::note_gap() {
  View next = owner_.view();
  const ListedStream gap{.id = ListedStream::kGap};
  if (next.spec.archiving.archivers.empty() || std::ranges::count(next.streams, gap) != 0 ||
      next.losses_accepted <= std::max(next.losses_settled, next.spec.refill.loss) ||
      TESSERA_MUTANT(second_loss_leaves_no_gap))
    co_return true;
  next.streams.push_back(gap);
  co_return co_await owner_.commit(std::move(next));
}

Task<bool> LossTaker::end_pass() {
  const Pass pass = *pass_;
  if (pass.changed_slots > 0) {
    owner_.log(Severity::kWarning,
               pass.loss != 0 ? "gave up " + std::to_string(pass.changed_slots) + " unreadable records"
                              : "the keys that were given up and not restored are now absent");
  }
  if (pass.loss != 0 && !pass.segments.empty() && !co_await note_gap()) co_return false;
  while (!pass_->segments.empty()) {
    extents_.ask_for_sweep();
    if (!co_await segments_.erase(pass_->segments.extract(pass_->segments.begin()).value())) co_return false;
  }
  pass_.reset();
  // The next pass needs the room that a sweep makes of these segments.
  if (pass.leaves_some) retry_at_ = owner_.env().now() + kRetry;
  if (pass.leaves_some) co_return true;
  View next = owner_.view();
  if (pass.loss != 0) next.finish_loss();
  // A loss that has cost no key needs no restore.
  if (!pass.leaves_given_up && !next.awaits_restore() && !next.doubts_absence())
    next.losses_settled = next.losses_accepted;
  co_return co_await owner_.commit(std::move(next));
}

}  // namespace tessera
