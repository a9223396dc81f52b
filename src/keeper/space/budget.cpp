#include "keeper/space/budget.h"

#include "base/check.h"
#include "format/layout.h"
#include "keeper/space/placement.h"

namespace tessera {

const Room& Budget::room_with(uint64_t copy_extents, uint32_t homes) {
  if (const auto known = rooms_.find({copy_extents, homes}); known != rooms_.end()) return known->second;
  Tenants tenants = tenants_;
  tenants.copy_extents = copy_extents;
  tenants.homes = homes;
  return rooms_.try_emplace({copy_extents, homes}, owner_.geometry(), group_, tenants).first->second;
}

uint64_t Budget::quota_of(const Room& room) const {
  const uint32_t k = k_for(owner_.geometry(), group_.servers.size());
  uint64_t further_columns = 0;
  if (group_.missing > 1) {
    for (const auto& [id, state] : segments_.all()) further_columns += std::max(state.segment.k, k) - k;
  }
  return room.quota(further_columns);
}

bool Budget::has_room_for(uint64_t bytes, uint64_t index_slots) {
  const Geometry& geometry = owner_.geometry();
  return !planned_ || contents_.stored_bytes + bytes <=
                          storable_bytes(geometry, quota_with(CopyLayout(geometry, index_slots).extents()));
}

int64_t Budget::gain_by(uint64_t index_slots) {
  if (!planned_) return 0;
  const uint64_t extents = CopyLayout(owner_.geometry(), index_slots).extents();
  const uint32_t homes = count_homes(group_, owner_.geometry().m, owner_.view().spec.tuning.homes,
                                     tenants_.ordinals.size() * extents);
  return static_cast<int64_t>(quota_of(room_with(extents, homes))) - static_cast<int64_t>(quota_);
}

void Budget::plan() {
  const View& view = owner_.view();
  // A shard that the spec has sent elsewhere goes on taking room here until it has really left.
  Tenants tenants = tenants_of(view, extents_.shards_present());
  if (std::exchange(revision_, view.revision) != view.revision || tenants.ordinals != tenants_.ordinals) {
    group_ = group_of(view);
    tenants_ = std::move(tenants);
    rooms_.clear();
  }
  planned_ = true;
  weigh();
}

void Budget::weigh() {
  const Geometry& geometry = owner_.geometry();
  contents_ = {.keys = segments_.totals().keys, .live_bytes = segments_.totals().live_bytes};
  uint64_t reclaimable = 0;
  for (const auto& [id, state] : segments_.all()) {
    const uint64_t garbage = state.segment.damaged ? 0 : state.garbage_bytes(geometry);
    contents_.stored_bytes +=
        (state.open ? state.filled_bytes(geometry) : state.segment.capacity(geometry)) - garbage;
    reclaimable += segments_.estimated() ? garbage : 0;
  }
  contents_.stored_bytes -= std::min(contents_.stored_bytes, segments_.doubtful_bytes());
  if (!planned_) return;
  const uint64_t copy_extents = copy_extents_for(owner_.view(), contents_.keys);
  const Room& room = room_with(copy_extents, tenants_.homes);
  quota_ = quota_of(room);
  storable_ = storable_bytes(geometry, quota_);
  // Room is kept for a whole log, and writers leave the log's last quarter free.
  if (owner_.env().now() < lends_until_)
    storable_ += std::min(geometry.log_bytes, room.lendable() * geometry.segment_bytes()) / 4;
  const bool can_be_ready = contents_.stored_bytes < storable_bytes(geometry, room.quota_if_ready()) / 10 * 9;
  soft_quota_ = can_be_ready ? std::min(quota_, room.quota_if_ready()) : quota_;
  allowed_ = soft_quota_ + std::min(room.lendable(), reclaimable / 4 * 3 / geometry.segment_bytes());
  // Folding runs out of room a little before the segments show it, and sooner if other shards have gone
  // ahead.
  const bool gives_way = lacks_room() && quota_ > room.quota_if_ready();
  extents_.keep_free(gives_way ? room.kept_for_present_copies() : room.kept(segments_.weight()));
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
}

uint64_t Budget::log_room() const {
  const uint64_t log_bytes = owner_.geometry().log_bytes;
  // The estimate holds writers back only when it is well over the room.
  const auto room = static_cast<double>(spare_bytes() + std::min(storable_ / 10, log_bytes / 4));
  return room >= growth_ * static_cast<double>(log_bytes) ? log_bytes : static_cast<uint64_t>(room / growth_);
}

bool Budget::full(uint64_t log_bytes, bool cleaning_is_stuck) const {
  // What the log will add is only an estimate, so it starts no refusal. One that stands lasts until there is
  // room for that, and some to spare.
  const auto coming = static_cast<uint64_t>(growth_ * static_cast<double>(log_bytes));
  const uint64_t needed =
      owner_.full() ? coming + std::min(storable_ / 64, owner_.geometry().log_bytes / 4) : 0;
  const bool full = needed >= spare_bytes() ||
                    (log_bytes > log_room() && TESSERA_MUTANT(refuse_by_estimate)) ||
                    (cleaning_is_stuck && segments_.weight() > std::max(allowed_, quota_) + 2);
  if (full) TESSERA_PROBE("no room for puts");
  return full;
}

void Budget::describe(Report& report) {
  if (!planned_) return;
  report.stored_bytes = contents_.stored_bytes;
  report.usable_bytes = usable_bytes(contents_, [this](uint64_t keys) {
    return storable_bytes(owner_.geometry(), quota_with(copy_extents_for(owner_.view(), keys)));
  });
}

}  // namespace tessera
