#include "keeper/failover/checkpoint.h"

#include "base/check.h"
#include "keeper/failover/hollow_chunks.h"
#include "keeper/failover/log_transfer.h"

namespace tessera {
namespace {

// The copy shares the heir's link with the requests that have waited for the failover. But until it ends, the
// shard is not whole, and nothing is cleaned.
constexpr Duration kLongestGivingWay = 5s;
constexpr Duration kGivingWayWithChunks = 100ms;  // In each step.
// A small index takes several steps too, as a large one does, with folds between them.
constexpr uint64_t kLeastSteps = 16;
constexpr uint64_t kMostSteps = 256;

}  // namespace

bool Checkpointer::copy_due() const {
  return !std::ranges::all_of(owner_.view().copies, &Copy::complete) || !owner_.view().retired.empty();
}

bool Checkpointer::has_slots_to_copy() const {
  return copy_due() && (copying_in_epoch_ != owner_.view().epoch || copied_ < kEndOfIndex);
}

// It holds for one index on one home. No rehash begins while a standby is incomplete.
Word Checkpointer::mark_for(const Copy& standby, IndexPoint copied) const {
  const auto point = std::bit_cast<uint64_t>(copied);
  return {point, mix(mix(mix(standby.salt) + owner_.view().replayed_epoch) + point)};
}

Task<bool> Checkpointer::read_marks(std::span<const Copy> targets) {
  std::vector<Word> marks(targets.size());
  Round round;
  for (size_t i = 0; i < targets.size(); ++i)
    read_range(round, owner_, targets[i], owner_.layout().census() + kWordBytes, mutable_bytes_of(marks[i]));
  if (!co_await round) co_return false;
  copied_ = kEndOfIndex;
  for (size_t i = 0; i < targets.size(); ++i) {
    const auto point = std::bit_cast<IndexPoint>(marks[i].low);
    copied_ = std::min(copied_, marks[i] == mark_for(targets[i], point) ? point : IndexPoint{});
  }
  if (!targets.empty() && copied_ != IndexPoint{}) TESSERA_PROBE("index copy resumed");
  co_return true;
}

// Nothing waits for them.
void Checkpointer::write_marks(std::span<const Copy> targets) {
  for (const Copy& standby : targets) {
    owner_.link(standby).write(owner_.layout().locate(standby, owner_.layout().census() + kWordBytes),
                               bytes_of(mark_for(standby, copied_)));
  }
}

Task<bool> Checkpointer::copy_more(AsyncMutex& freeing) {
  std::vector<Copy> targets;
  std::ranges::remove_copy_if(owner_.standbys(), std::back_inserter(targets), &Copy::complete);
  if (copying_in_epoch_ != owner_.view().epoch) {
    if (!co_await read_marks(targets)) co_return false;
    copying_in_epoch_ = owner_.view().epoch;
    stepped_at_.reset();
    co_return true;
  }
  if (copied_ < kEndOfIndex) {
    const uint64_t all = owner_.layout().slots();
    // A step makes up for the time that the last has spent on round trips and on waiting for its turn.
    const Time now = owner_.env().now();
    const Duration cycle = std::min(now - std::exchange(stepped_at_, now).value_or(now), kLongestGivingWay);
    const uint64_t due =
        TESSERA_MUTANT(index_copy_loses_time) ? 0 : all * (cycle / 1ms) / (kLongestGivingWay / 1ms);
    const uint64_t fitting = std::clamp(std::max(owner_.spare().step_bytes() / kWordBytes, due),
                                        all / kMostSteps, divide_up(all, kLeastSteps));
    IndexWalk walk(owner_, copied_, std::min(fitting, 8 * kSlotsPerStep));
    const Duration share = kLongestGivingWay * static_cast<int64_t>(walk.count()) / static_cast<int64_t>(all);
    const Time until = TESSERA_MUTANT(index_copy_fills_the_links) ? Time::min() : owner_.env().now() + share;
    if (!co_await copy_slots(owner_, owner_.home(), targets, walk, until)) co_return false;
    TESSERA_PROBE("some of the index copied");
    copied_ = walk.advance();
    write_marks(targets);
    co_return true;
  }
  // Last, because folding does away with most of them meanwhile.
  for (const Copy& standby : TESSERA_MUTANT(complete_while_hollow) ? std::vector<Copy>() : targets) {
    const auto guard = co_await freeing.lock();
    const std::optional<bool> found = co_await fill_some_hollow_chunks(
        owner_, owner_.home(), standby, owner_.env().now() + kGivingWayWithChunks);
    if (found != false) co_return found.has_value();
  }
  // Gets may have raised it in the pause, before they knew of these copies.
  if (!TESSERA_MUTANT(horizon_carried_once) && !co_await carry_horizon(owner_, owner_.home(), targets))
    co_return false;
  TESSERA_PROBE("index copied");
  View next = owner_.view();
  for (Copy& copy : next.copies) copy.complete = true;
  next.retired.clear();
  extents_.ask_for_sweep();
  co_return co_await owner_.commit(std::move(next));
}

}  // namespace tessera
