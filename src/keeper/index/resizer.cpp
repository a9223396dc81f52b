#include "keeper/index/resizer.h"

#include <bit>
#include <cmath>

#include "base/check.h"
#include "keeper/repair/losses.h"
#include "keeper/space/placement.h"

namespace tessera {
namespace {

using Progress = Rehash::Progress;

constexpr Duration kBetweenOverflowChecks = 1s;
constexpr Duration kLeastPatience = 100ms;
constexpr uint64_t kFewLostIn = 64;  // Slots.
// An index that stays large for the next wave of keys may take so much of the room that is left.
constexpr uint64_t kHoldCostsOneIn = 8;
// An index grows for announced keys only while a fuller neighbour's lead could grow to so many percent. It
// gives the room back at the second figure, which leaves it time to shrink before a neighbour is full.
constexpr uint64_t kNeighboursRoomToGrow = 150;
constexpr uint64_t kNeighboursRoomToStay = 120;
constexpr uint64_t kOverflowSample = 1024;
constexpr uint64_t kLoadSample = 8192;
// At this share of the overflow area, one in a million of the inserts that need it finds no room.
constexpr double kCrowdedOverflow = 0.1;
constexpr double kChurnBelow = 0.79;

const IndexMap::Part& fullest_part(const IndexMap& index) {
  return *std::ranges::min_element(index.parts(), {}, &IndexPart::scale);
}

// A view lists each copy's extents, and has up to twice the usual copies during a failover or a move. This is
// how many extents a copy may have if that view is still to fit the servers' directories.
uint64_t most_listed_extents(View view) {
  const Geometry& geometry = view.geometry();
  const uint64_t copies = 2 * (uint64_t{geometry.m} + 1);
  view.copies.assign(copies, {});
  view.retired.clear();
  view.read_from.clear();
  view.former_voters = view.voters;
  view.index_parts.clear();  // They take up to a sixth. See PartSize.
  const uint64_t taken = publishable(view).size() + (geometry.view_bytes / 6);
  const uint64_t room = Directory(geometry).room_for_view();
  return (room - std::min(room, taken)) / copies / sizeof(uint32_t);
}

// Of a copy whose index has been laid out afresh with so many slots.
uint64_t extents_with(const View& view, uint64_t slots) {
  const Geometry& geometry = view.geometry();
  const PartSize part(geometry, slots);
  const CopyLayout now(view);
  return now.extents() - now.index().extents() +
         (divide_up(slots, part.tables * part.table_slots) *
          divide_up(part.slots, slots_that_fit(geometry.extent_bytes, slots)));
}

}  // namespace

void Resizer::ask_for_growth(uint32_t position) {
  asked_in_epoch_ = owner_.view().epoch;
  sizing_.note_crowded(owner_.layout().index().part_at(position).scale());
}

bool Resizer::stuck() const {
  if (!inserts_wait_ || owner_.env().now() >= retry_at_) return false;
  return !budget_.awaits_moves() || !budget_.has_room_for(1, wish_.least_slots);
}

bool Resizer::may_begin() const {
  const View& view = owner_.view();
  return std::ranges::all_of(view.copies, &Copy::complete) && view.retired.empty() && owner_.certain() &&
         segments_.estimated() && owner_.env().now() >= retry_at_;
}

bool Resizer::overflow_check_due() const {
  if (owner_.env().now() < next_overflow_check_) return false;
  const IndexMap::Part& part = fullest_part(owner_.layout().index());
  return segments_.totals().keys > part.scale() / 2 &&
         part.shape.overflow().count * kBucketSlots >= kOverflowSample / 8;
}

bool Resizer::has_many_lost_slots() const {
  return segments_.totals().lost_slots * kFewLostIn > owner_.layout().slots();
}

bool Resizer::should_drop_given_up() const {
  const View& view = owner_.view();
  return restore_waits_ && has_many_lost_slots() && !view.accepts_losses() &&
         view.losses_accepted > std::max({view.losses_to_settle(), view.losses_settled, dropped_loss_});
}

bool Resizer::will_make_room(uint64_t coming) const {
  const View& view = owner_.view();
  const uint64_t soon = keys_soon(segments_.totals().keys);
  return soon > most_keys(view) && budget_.spare_bytes() <= sizing_.bytes_until(most_keys(view)) &&
         !has_many_lost_slots() &&
         budget_.has_room_for(budget_.spare_bytes() + coming + 1, slots_for(view, soon));
}

bool Resizer::shrinking_makes_room() const {
  // Its next rehash may be of a crowded part, or stop short of that size.
  return may_begin() && pressure() == IndexSizing::Pressure::kToShrink && find_wish() &&
         budget_.has_room_for(1, slots_for(owner_.view(), skew_.weigh(segments_.totals().keys)));
}

// Every berth of the group is as large as its largest copy, so an empty index takes room from all its shards.
// A child is such a neighbour too.
bool Resizer::announcement_crowds_neighbours() const {
  const View& view = owner_.view();
  return announced_keys(view) > segments_.totals().keys &&
         (split_lacks_room_ || !budget_.leaves_neighbours_room(0, kNeighboursRoomToStay));
}

IndexSizing::Pressure Resizer::pressure() const {
  using enum IndexSizing::Pressure;
  if (will_make_room()) return kToGrow;
  const int64_t gain = budget_.gain_by(slots_for(owner_.view(), segments_.totals().keys));
  if (gain <= 0) return kNone;
  if (owner_.full() || budget_.spare_bytes() == 0 || announcement_crowds_neighbours()) return kToShrink;
  return storable_bytes(owner_.geometry(), gain) > budget_.spare_bytes() / kHoldCostsOneIn ? kToEndHold
                                                                                           : kNone;
}

// As many of the announced keys as would fit, if they were like the latest.
uint64_t Resizer::awaited_keys() const {
  const View& view = owner_.view();
  const uint64_t announced = announced_keys(view);
  if (announced <= segments_.totals().keys || !budget_.knows_room() || TESSERA_MUTANT(announcement_unheard))
    return 0;
  // The homes are spread first, while the copies are small. And an index with many lost slots can only
  // double.
  const bool may_grow = budget_.has_room_with_homes(view.spec.tuning.homes) &&
                        (!has_many_lost_slots() || budget_.has_room_for(0, 2 * least_scale(view)));
  const uint64_t most_extents = most_listed_extents(view);
  const auto fit = [&](uint64_t keys) {
    const uint64_t slots = slots_for(view, keys);
    return (extents_with(view, slots) <= most_extents || TESSERA_MUTANT(announcement_fills_the_view)) &&
           budget_.has_room_for(sizing_.bytes_until(keys), slots) &&
           (keys <= most_keys(view) || budget_.leaves_neighbours_room(slots, kNeighboursRoomToGrow));
  };
  return most_that(fit, may_grow ? announced : std::min(announced, most_keys(view)));
}

std::optional<IndexSizing::Wish> Resizer::find_wish() const {
  const auto wish = sizing_.wish(owner_.view(), owner_.env().now(), pressure(), awaited_keys());
  // However fast keys come, it is no gain if the shard would then be full sooner.
  if (wish && wish->can_wait &&
      !budget_.has_room_for(sizing_.bytes_until(keys_before(most_keys(owner_.view()))) + 1,
                            wish->least_slots))
    return std::nullopt;
  if (wish && wish->shrinks && budget_.gain_by(wish->slots) < 0) return std::nullopt;
  // The keys that are to come back fitted beside an index of this size. It would not grow to the same again.
  if (wish && wish->shrinks && owner_.view().awaits_restore() && !owner_.full()) return std::nullopt;
  return wish && wish->shrinks && has_many_lost_slots() ? std::nullopt : wish;
}

std::optional<RehashPlan> Resizer::plan_for(const IndexSizing::Wish& wish, uint64_t slots,
                                            uint64_t most_parts) const {
  using enum RehashGoal::Kind;
  // At any other size a bucket would take on the lost keys of several old ones, and more with each rehash.
  if (has_many_lost_slots()) return plan_rehash(owner_.view(), {.kind = kDouble, .scale = wish.least_slots});
  // Nothing says which position a lost key had, so one that was anywhere in the index would go to every
  // table.
  return plan_rehash(owner_.view(), {.kind = wish.shrinks ? kShrink : kGrow,
                                     .scale = slots,
                                     .most_parts = most_parts,
                                     .may_cut_into_parts = segments_.totals().lost_slots == 0});
}

std::optional<RehashPlan> Resizer::plan_to_drop(uint64_t most_parts) const {
  const View& view = owner_.view();
  if (dropped_loss_ != view.losses_accepted || dropped_loss_ <= view.losses_to_settle()) return std::nullopt;
  const Census::Totals totals = segments_.totals();
  return plan_rehash(
      view, {.kind = RehashGoal::Kind::kRenew,
             .scale = std::max(slots_for(view, totals.keys - std::min(totals.keys, totals.lost_slots)),
                               sizing_.least_that_fits()),
             .since = drops_before_,
             .most_parts = most_parts,
             .may_cut_into_parts = false});
}

void Resizer::note_fold(uint64_t log_bytes, uint64_t new_keys) {
  if (log_bytes == 0) return;
  keys_of_a_log_byte_ +=
      (static_cast<double>(new_keys) / static_cast<double>(log_bytes) - keys_of_a_log_byte_) / 2;
}

// Also while no rehash may begin yet. One that cannot grow takes what keys it can, at any pace.
bool Resizer::is_to_grow() const {
  if (owner_.view().index_parts.empty() || patience_ > 0s) return false;
  if (rehash_ && !wish_.shrinks) return true;
  const auto wish = find_wish();
  return wish && !wish->shrinks && plan_for(*wish, wish->least_slots, 1);
}

// A guess from earlier folds takes the overwrites after a load for inserts. Keys in the log have their slots
// already, so a sample of the index must bear it out before it starts a growth.
Task<bool> Resizer::estimate_logged_keys(uint64_t log_bytes) {
  const double guess = static_cast<double>(log_bytes) * keys_of_a_log_byte_;
  const bool was_to_grow = guess < 1 || is_to_grow();
  const uint64_t before = sizing_.logged();
  sizing_.note_logged(skew_.weigh(static_cast<uint64_t>(guess)));
  if (was_to_grow || skew_.is_skewed() || !is_to_grow() || TESSERA_MUTANT(overwrites_pass_for_inserts))
    co_return true;

  sizing_.note_logged(before);
  const IndexMap::Part part = fullest_part(owner_.layout().index());
  const uint64_t sample = std::min<uint64_t>(part.live_slots(), kLoadSample);
  const std::optional<double> load = co_await share_full(owner_, part.first_live_slot(), sample);
  if (!load) co_return false;
  const double most_present = *load * static_cast<double>(part.scale()) * (1 + (2 / std::sqrt(sample)));
  const double logged = std::clamp(most_present - static_cast<double>(segments_.totals().keys), 0.0, guess);
  keys_of_a_log_byte_ *= logged / guess;
  sizing_.note_logged(static_cast<uint64_t>(logged));
  co_return true;
}

Duration Resizer::insert_pace(const ChunkTable& chunks, bool writers_wait) {
  const uint64_t keys = skew_.weigh(segments_.totals().keys) + sizing_.logged();
  if (writers_wait) pacer_.note_top_speed(sizing_.keys_per_s());
  sizing_.note_speed(pacer_.moved_per_s());
  if (!is_to_grow()) {
    pacer_.rest(owner_.env().now(), keys);
    return {};
  }
  const uint64_t writers = std::ranges::count_if(
      chunks, [](Word word) { return ChunkEntry(word).open() && ChunkEntry(word).units() > 0; });
  const Duration pace = pacer_.pace(owner_.view(), owner_.env().now(), keys, writers);
  if (pace > 0ns) sizing_.note_slowed(owner_.env().now());
  return pace;
}

bool Resizer::is_urgent() const {
  const auto wish = may_begin() && patience_ == 0s ? find_wish() : std::nullopt;
  return wish && !wish->shrinks && !wish->can_wait && plan_for(*wish, wish->least_slots, 1);
}

void Resizer::follow_view() {
  if (rehash_ && rehash_->outdated()) rehash_.reset();
  const uint32_t rehashes = owner_.view().rehashes;
  if (std::exchange(counted_for_, std::nullopt).value_or(rehashes) != rehashes) segments_.recount();
}

bool Resizer::due(bool move_waits) {
  // Servers may have returned or been added, or a loss may have been given up.
  const auto in_reach = [&](const Member& member) { return owner_.if_up(member.id) != nullptr; };
  const Circumstances now(owner_.view().revision, std::ranges::count_if(owner_.view().members, in_reach));
  if (std::exchange(circumstances_, now) != now) {
    patience_ = std::min(patience_, kLeastPatience);
    retry_at_ = std::min(retry_at_, owner_.env().now());
  }
  restore_waits_ = should_drop_given_up();
  if (segments_.estimated()) {
    const Census::Totals& totals = segments_.totals();
    sizing_.observe(owner_.env().now(), skew_.weigh(totals.keys), totals.live_bytes);
  }
  if (rehash_) return !rehash_->ready();
  if (!may_begin() || (move_waits && !is_urgent())) return false;
  if (should_drop_given_up() || plan_to_drop(1) || overflow_check_due() ||
      skew_.due(segments_.totals().keys) || plan_to_align(owner_.view(), 0))
    return true;
  const auto wish = find_wish();
  return wish && plan_for(*wish, wish->least_slots, 1);
}

// False if there is nothing to do.
Task<bool> Resizer::begin() {
  if (should_drop_given_up()) {
    dropped_loss_ = owner_.view().losses_accepted;
    drops_before_ = owner_.view().epoch + 1;
  }
  if (plan_to_drop(1) || find_wish()) co_await extents_.refresh();
  if (auto plan = plan_to_drop(spare_extents())) {
    wish_ = {.least_slots = plan->scale, .slots = plan->scale};
    rehash_.emplace(owner_, segments_, extents_, std::move(*plan), Rehash::Losses::kDropGivenUp);
    co_return true;
  }
  std::optional<RehashPlan> plan;
  if (const auto wish = find_wish()) {
    wish_ = *wish;
    plan = plan_for(wish_, affordable(wish_), spare_extents());
    if (!plan) plan = plan_for(wish_, wish_.least_slots, 1);
  }
  if (!plan) {
    // Room is kept for the rehash of one part only, so after a failed attempt it takes no more.
    plan = plan_to_align(owner_.view(), sizing_.least_that_fits(),
                         patience_ == 0s || TESSERA_MUTANT(split_needs_a_second_index));
    if (!plan) co_return false;
    wish_ = {.least_slots = plan->scale, .slots = plan->scale};
  }
  const bool expects_losses = segments_.totals().lost_slots > 0 || patience_ > 0s;
  rehash_.emplace(owner_, segments_, extents_, std::move(*plan),
                  expects_losses ? Rehash::Losses::kKeep : Rehash::Losses::kNone);
  co_return true;
}

bool Resizer::has_room() const {
  const CopyLayout& after = rehash_->layout();
  // A sweep that frees memory may first need another extent.
  if (after.slots() < owner_.layout().slots()) return true;
  // The capacity allows for no doubling. A restore that finds the shard full has the lost slots dropped.
  if (rehash_->plan().doubles && !budget_.has_room_for(0, rehash_->plan().scale)) return false;
  return budget_.leaves_room_to_clean(after.extents());
}

Task<bool> Resizer::step() {
  if (const uint64_t keys = segments_.totals().keys;
      !rehash_ && skew_.due(keys) && !co_await skew_.measure(keys))
    co_return false;
  const bool begins = !rehash_;
  if (begins && !co_await begin()) co_return !overflow_check_due() || co_await check_overflow();
  restore_waits_ = false;
  if (begins) began_at_ = owner_.env().now();
  Progress progress = !begins || has_room() ? co_await rehash_->step() : Progress::kNoMemory;
  // A whole fold can come between two steps, and inserts soon wait for a small index. All of it is one step's
  // work.
  while (progress == Progress::kGoesOn && is_growing() && rehash_->layout().slots() <= kSlotsPerStep &&
         segments_.in_sync() && !owner_.disturbed() && !TESSERA_MUTANT(a_step_for_each_table))
    progress = co_await rehash_->step();
  // Nothing says where such a key belongs in the new index, but a lost slot can stand for it there.
  if (progress == Progress::kUnreadable)
    co_await write_off_records(owner_, segments_, rehash_->unidentified());
  if (progress != Progress::kGoesOn) give_up(progress);
  has_news_ = ready();
  co_return progress != Progress::kInterrupted;
}

uint64_t Resizer::spare_extents() const {
  auto free = extents_.free_extents();
  uint64_t spare = ~uint64_t{0};
  for (const Copy& copy : owner_.view().copies)
    spare = std::min(spare, free[copy.member] / 4 / shards_in_group(owner_.view()));
  return spare;
}

// Room for keys that are merely expected must not be missed by the records of those that have come.
uint64_t Resizer::affordable(IndexSizing::Wish wish) const {
  const uint64_t spare = spare_extents();
  const uint64_t extent_bytes = owner_.geometry().extent_bytes;
  const auto slots_in = [&](uint64_t bytes) {
    const uint64_t fitting = slots_that_fit(bytes, wish.least_slots);
    const uint64_t of_a_part = PartSize(owner_.geometry(), wish.least_slots).slots;
    return owner_.geometry().part_slots == 0 ? fitting : std::min(fitting, bytes / extent_bytes * of_a_part);
  };
  const uint64_t extents = divide_up(wish.least_slots, slots_in(extent_bytes)) + spare;
  const uint64_t most = std::min(wish.slots, slots_in(extents * extent_bytes) / kBucketSlots * kBucketSlots);
  // Nor is a slot of any use if the shard would be full before it had a key.
  uint64_t slots = std::min(wish.least_slots, most);
  for (uint64_t step = std::bit_floor(most); step >= kBucketSlots; step /= 2) {
    const uint64_t more = slots + step;
    if (more <= most && budget_.has_room_for(sizing_.bytes_until(keys_for(owner_.view(), more)), more))
      slots = more;
  }
  return slots;
}

// The number of keys does not show that deletes and inserts have left the buckets uneven.
Task<bool> Resizer::check_overflow() {
  next_overflow_check_ = owner_.env().now() + kBetweenOverflowChecks;
  const IndexMap::Part part = fullest_part(owner_.layout().index());
  const IndexShape index = part.shape;
  const uint64_t sample = std::min(index.overflow().count * kBucketSlots, kOverflowSample);
  const std::optional<double> overflow = co_await share_full(
      owner_, part.first_live_slot() + static_cast<uint32_t>(index.slots() - sample), sample);
  if (!overflow || *overflow < kCrowdedOverflow) co_return overflow.has_value();

  sizing_.note_crowded(part.scale());
  // The count of keys lags behind a fast load, so it cannot say whether the index is simply full.
  const std::optional<double> load =
      co_await share_full(owner_, part.first_live_slot(), std::min(index.slots(), kLoadSample));
  // Near its highest load, one table in some hundreds is that crowded by chance.
  const bool is_full =
      static_cast<double>(segments_.totals().keys) > static_cast<double>(part.scale()) * kChurnBelow;
  if (!load || owner_.view().index_churns || is_full || *load > kSteadyLoads.most) co_return load.has_value();
  owner_.log(Severity::kInfo, "its keys keep coming and going, so its index is kept emptier from now on");
  View next = owner_.view();
  next.index_churns = true;
  co_return co_await owner_.commit(std::move(next));
}

void Resizer::give_up(Progress why) {
  if (why == Progress::kTooSmall) sizing_.note_too_small(wish_, rehash_->plan().scale);
  rehash_.reset();
  if (why != Progress::kNoMemory && why != Progress::kUnreadable) return;
  owner_.complain(why == Progress::kNoMemory
                      ? "its index cannot be resized: the servers that hold it are full"
                      : "its index cannot be resized while a slot or a record is unreadable");
  // A server that has failed takes its room with it until the view has caught up, which needs a quorum.
  const bool view_lags = std::ranges::any_of(owner_.view().members, [this](const Member& member) {
    return member.up && owner_.if_up(member.id) == nullptr && !TESSERA_MUTANT(unreached_server_is_full);
  });
  // If inserts still lack room after that, they will ask again.
  inserts_wait_ = std::exchange(asked_in_epoch_, Epoch{}) == owner_.view().epoch &&
                  why == Progress::kNoMemory && !view_lags;
  // An attempt that meets damage may first have read most of the keys.
  patience_ = why == Progress::kNoMemory ? 1s : std::clamp<Duration>(2 * patience_, kLeastPatience, 60s);
  retry_at_ = owner_.env().now() + patience_;
}

Task<> Resizer::finish(const ChunkTable& sealed, View& next) {
  const uint64_t before = owner_.layout().slots();
  const Progress progress = co_await rehash_->finish(sealed, next);
  if (progress != Progress::kGoesOn) co_return give_up(progress);
  if (next.slots() < before) TESSERA_PROBE("index shrunk");
  const RehashPlan& plan = rehash_->plan();
  sizing_.note_rehash(owner_.env().now(), wish_, plan.scale, next);
  pacer_.note_rehash(skew_.weigh(segments_.totals().keys) * (plan.end - plan.begin) / kPositions,
                     owner_.env().now() - began_at_);
  patience_ = {};
  counted_for_ = next.rehashes;
}

}  // namespace tessera
