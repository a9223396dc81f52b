#include "keeper/space/budget.h"

#include "base/check.h"
#include "format/layout.h"
#include "keeper/index/index_sizing.h"
#include "keeper/space/berths.h"
#include "keeper/space/placement.h"

namespace tessera {

uint64_t Budget::lent_extents(uint64_t log_bytes) const {
  return divide_up(log_bytes - owner_.geometry().log_bytes, owner_.geometry().extent_bytes);
}

CopySize Budget::size_with(uint64_t keys, uint64_t extents) const {
  CopySize size = copy_size_for(owner_.view(), keys);
  size.extents = std::max(size.extents + lent_extents(owner_.view().log_bytes()), extents);
  return size;
}

// Each shard that a split makes has a log and a reserve of its own, so together they may hold less.
Quota Budget::capacity_with(CopySize size) const {
  const Quota own = room_->capacity(size);
  if (!owner_.view().is_to_split() || TESSERA_MUTANT(share_forgets_the_split)) return own;
  View last = owner_.view();
  const uint32_t splits = last.spec.splits() - std::exchange(last.splits, last.spec.splits());
  size.extents = copy_after_splits(owner_.geometry(), size.extents, splits);
  return {std::min(own.columns, Room(last).capacity(size).columns << splits), own.lendable};
}

Quota Budget::quota_with(CopySize size) {
  auto known = quotas_.find(size);
  if (known == quotas_.end())
    known = quotas_.try_emplace(size, capacity_with(size), room_->for_now(size)).first;
  const auto& [capacity, now] = known->second;
  return std::min(capacity, Quota{now.columns + wider_by_, now.lendable});
}

uint64_t Budget::reserve_beside(Quota quota) const {
  const Geometry& geometry = owner_.geometry();
  return overshoot(storable_bytes(geometry, quota.columns)) + (quota.lendable * geometry.extent_bytes);
}

uint64_t Budget::storable_with(CopySize size) {
  const uint64_t share = share_with(size);
  if (TESSERA_MUTANT(neighbours_fit_their_shares)) return share;
  return share - std::min(share, neighbours_.excess_over(share + reserve_beside(quota_with(size))));
}

bool Budget::has_room_for(uint64_t bytes, uint64_t index_slots) {
  return !room_ ||
         contents_.stored_bytes + bytes <= storable_with(berth_with(keys_for(owner_.view(), index_slots), 0));
}

bool Budget::leaves_neighbours_room(uint64_t index_slots, uint64_t percent) {
  if (!room_ || TESSERA_MUTANT(announcement_ignores_neighbours)) return true;
  const CopySize size =
      size_with(std::max(contents_.keys, keys_for(owner_.view(), index_slots)), owner_.layout().extents());
  const uint64_t lead =
      neighbours_.most_stored() - std::min(neighbours_.most_stored(), contents_.stored_bytes);
  return lead == 0 || contents_.stored_bytes + (lead * percent / 100) <= share_with(size);
}

int64_t Budget::gain_by(uint64_t index_slots) {
  if (!room_) return 0;
  const CopySize size = size_with(contents_.keys, CopyLayout(owner_.geometry(), index_slots).extents() +
                                                      lent_extents(owner_.view().log_bytes()));
  // It leaves the neighbours out, or each would wait for the others' indexes to shrink first.
  const CopySize now = size_with(contents_.keys, owner_.layout().extents());
  return static_cast<int64_t>(quota_with(size).columns) - static_cast<int64_t>(quota_with(now).columns);
}

bool Budget::leaves_room_to_clean(uint64_t extents) const {
  if (!room_ || extents <= owner_.layout().extents()) return true;
  auto free = extents_.free_extents_beside(room_->plan({extents}, homes(), 0).kept);
  return place_room_to_clean(owner_.view(), free, extents_.roles()) != 0;
}

bool Budget::has_room_for_log(uint64_t log_bytes, uint64_t percent) {
  const View& view = owner_.view();
  CopySize size = neighbours_.berth_for(copy_size_for(view, contents_.keys * percent / 100));
  size.extents = std::max(size.extents + lent_extents(view.log_bytes()), owner_.layout().extents()) -
                 lent_extents(view.log_bytes()) + lent_extents(log_bytes);
  const Quota quota = std::min(quota_with(size), room_->with_homes(size, view.spec.tuning.homes));
  // Blocks go first to the servers with the most room, but they fill small ones early.
  return (contents_.stored_bytes * percent / 100) + log_bytes <=
             storable_bytes(view.geometry(), quota.columns) &&
         !extents_.would_crowd(room_->plan(size, homes(), 0).kept);
}

bool Budget::has_room_with_homes(uint32_t homes) {
  if (!knows_room()) return true;
  const auto size_for = [&](uint64_t keys) {
    return berth_with(with_margin(keys), owner_.layout().extents());
  };
  // Beside an index that leaves no room at all, any number of homes would seem as good as another. That
  // is the right answer only once there can be no more.
  const auto leaves_room = [&](uint64_t more) {
    return quota_with(size_for(contents_.keys + more)).columns > 0 ||
           homes >= group_of(owner_.view()).listed.size() || TESSERA_MUTANT(announcement_fills_the_homes);
  };
  const uint64_t announced = announced_keys(owner_.view());
  const uint64_t coming = most_that(leaves_room, announced - std::min(announced, contents_.keys));
  const CopySize size = size_for(contents_.keys + coming);
  auto known = outgrown_at_.find({size, homes});
  if (known == outgrown_at_.end())
    known = outgrown_at_.try_emplace({size, homes}, room_->outgrows_homes_at(size, homes)).first;
  return contents_.stored_bytes < known->second;
}

bool Budget::awaits_moves() const {
  const View& view = owner_.view();
  const uint32_t berths = berths_for(view.geometry(), group_of(view), shards_in_group(view));
  return std::ranges::any_of(view.copies,
                             [&](const Copy& copy) { return extents_.neighbours_on(copy.member) >= berths; });
}

uint32_t Budget::homes() const { return std::max(homes_for(owner_.view()), assumed_homes_); }

void Budget::assume_homes(uint32_t homes) {
  if (std::exchange(assumed_homes_, homes) != homes) planned_size_ = {};
}

void Budget::plan() {
  const View& view = owner_.view();
  // A shard that the spec has sent elsewhere goes on taking room here until it has really left.
  const std::set<ShardId> present = extents_.shards_present();
  if (!room_ || revision_ != view.revision || present_ != present) {
    revision_ = view.revision;
    present_ = present;
    room_.emplace(view, present);
    quotas_.clear();
    outgrown_at_.clear();
    planned_size_ = {};
    k_ = k_for(view.geometry(), group_of(view).servers.size());
  }
  largest_copy_ = extents_.largest_copy();
  neighbours_ = Neighbours(view);
  for (const auto& [shard, footprint] : extents_.footprints()) {
    if (!TESSERA_MUTANT(shards_are_alike)) neighbours_.add(footprint);
  }
  const auto holds_the_data = [&](Quota quota) {
    const uint64_t share = storable_bytes(view.geometry(), quota.columns);
    return neighbours_.mean_with(contents_.stored_bytes) <= share + reserve_beside(quota) ||
           TESSERA_MUTANT(berths_before_lost_blocks);
  };
  if (room_->cede_berths(berth_with(contents_.keys, 0), holds_the_data)) planned_size_ = {};
  weigh();
}

void Budget::weigh() {
  const Geometry& geometry = owner_.geometry();
  contents_ = {.keys = segments_.totals().keys, .live_bytes = segments_.totals().live_bytes};
  uint64_t reclaimable = 0;
  wider_by_ = 0;
  for (const auto& [id, state] : segments_.all()) {
    const uint64_t garbage = state.segment.damaged ? 0 : state.garbage_bytes(geometry);
    contents_.stored_bytes +=
        (state.open ? state.filled_bytes(geometry) : state.segment.capacity(geometry)) - garbage;
    reclaimable += segments_.estimated() ? garbage + state.unseen_bytes(geometry) : 0;
    wider_by_ += std::max(state.segment.k, k_) - k_;
  }
  contents_.stored_bytes -= std::min(contents_.stored_bytes, segments_.doubtful_bytes());
  if (!room_) return;
  const CopySize size = berth_with(contents_.keys, owner_.layout().extents());
  const Quota quota = quota_with(size);
  quota_ = quota.columns;
  storable_ = storable_with(size);
  // Room is kept for at least three quarters of a log, unless the servers are small. log_room() lets writers
  // go a quarter of one past the quota, as those of the cluster that was backed up may have.
  if (const uint64_t kept = quota.lendable * geometry.extent_bytes; owner_.env().now() < lends_until_)
    storable_ += (kept >= geometry.log_bytes / 4 * 3 ? geometry.log_bytes : kept) / 2;
  allowed_ = quota_ + std::min(quota.lendable, reclaimable / 4 * 3 / (k_ * geometry.extent_bytes) * k_);
  keep_room_for_copies(size);
}

// A home that is to become a standby needs a second copy beside its live one, for a while. Blocks make way
// for that as long as they have other room. The same goes for the growth of the index, which would otherwise
// take the room to clean and to rebuild when a log's worth of new keys is folded. Only a failover cannot
// wait.
void Budget::keep_room_for_copies(CopySize size) {
  if ((owner_.full() || lacks_room()) && !TESSERA_MUTANT(growth_before_cleaning))
    size = {std::clamp(largest_copy_, owner_.layout().extents(), size.extents), 0, size.unsplit};
  if (std::exchange(planned_size_, size) != size) {
    bare_ = room_->plan(size, homes(), 0);
    for_a_move_ = room_->plan(size, homes(), 1);
  }
  const uint64_t columns = for_a_move_.quota.columns + for_a_move_.quota.lendable;
  const bool has_other_room =
      segments_.columns() < columns && neighbours_.excess_over(columns * owner_.geometry().extent_bytes) == 0;
  extents_.keep_free((has_other_room && !lacks_room() ? for_a_move_ : bare_).kept);
}

void Budget::note_lack_of_room() {
  if (!TESSERA_MUTANT(fold_waits_for_room)) lacks_room_until_ = owner_.env().now() + 2s;
}

void Budget::note_fold(uint64_t log_bytes, int64_t grown_bytes) {
  if (log_bytes == 0) return;
  const auto grown = static_cast<double>(grown_bytes);
  const auto log = static_cast<double>(log_bytes);
  const double weight = std::min(4 * log / static_cast<double>(owner_.geometry().log_bytes), 1.0);
  // It rises gradually and falls at once, since a wrong guess must not hold up overwrites, or refuse puts
  // after deletes.
  const double latest = std::clamp(grown / log, 0.0, 1.0);
  growth_ = std::min(latest, growth_ + (weight * (latest - growth_)));
  const uint64_t keys = segments_.totals().keys;
  const auto added = static_cast<double>(keys - std::min(keys, std::exchange(folded_keys_, keys)));
  keys_of_a_byte_ = added / std::max({grown, added * kRecordHeaderBytes, 1.0});
}

uint64_t Budget::log_room() {
  const uint64_t log_bytes = owner_.view().log_bytes();
  // New keys need a larger index, which takes room from their records.
  const auto fits = [&](uint64_t more) {
    const auto keys = contents_.keys + static_cast<uint64_t>(static_cast<double>(more) * keys_of_a_byte_);
    return !room_ || contents_.stored_bytes + more <= storable_with(berth_with(keys, 0));
  };
  const uint64_t spare = most_that(fits, std::min(spare_bytes(), log_bytes));
  // The estimate holds writers back only when it is well over the room.
  const auto room = static_cast<double>(spare + overshoot(storable_));
  return room >= growth_ * static_cast<double>(log_bytes) ? log_bytes : static_cast<uint64_t>(room / growth_);
}

bool Budget::full(uint64_t log_bytes, bool cleaning_is_stuck) {
  // What the log will add is only an estimate, so it starts no refusal. One that stands lasts until there is
  // room for that, and some to spare.
  const auto coming = static_cast<uint64_t>(growth_ * static_cast<double>(log_bytes));
  const uint64_t needed =
      owner_.full() ? coming + std::min(storable_ / 64, owner_.geometry().log_bytes / 4) : 0;
  const bool full = needed >= spare_bytes() ||
                    (TESSERA_MUTANT(refuse_by_estimate) && log_bytes > log_room()) ||
                    (cleaning_is_stuck && segments_.columns() >= allowed_ + (uint64_t{3} * k_));
  if (full) TESSERA_PROBE("no room for puts");
  return full;
}

void Budget::describe(Report& report) {
  if (!room_) return;
  report.stored_bytes = contents_.stored_bytes;
  const CopySize present = copy_size_for(owner_.view(), contents_.keys);
  report.usable_bytes = usable_bytes(contents_, [&](uint64_t keys) {
    return share_with(neighbours_.berth_after(present, copy_size_for(owner_.view(), keys)));
  });
}

void Budget::leave_footprint(const Copy& copy) const {
  if (!knows_room()) return;
  owner_.link(copy).write(owner_.directory().report(owner_.shard()) + offsetof(Report, footprint),
                          bytes_of(footprint_of(owner_.view(), contents_.keys, contents_.stored_bytes)));
}

}  // namespace tessera
