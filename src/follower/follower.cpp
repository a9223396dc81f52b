#include "follower/follower.h"

#include <algorithm>

#include "base/check.h"
#include "follower/records.h"
#include "follower/relocate.h"

namespace tessera::backup {
namespace {

// The log goes unread for about this long during a scan.
constexpr Duration kScanSlice = 20ms;
// A chunk is freed after two passes, and each pass reads the whole chunk table.
constexpr double kLogShareOfAPass = 1.0 / 16;
constexpr Duration kBetweenRetries = 1s;
// A seat that stands still for this long belongs to a backup that has died.
constexpr Duration kSeatLapses = 3s;
// Between two cuts, a key that is written many times is saved once. That needs its frames kept until then.
constexpr uint64_t kMostLoggedBytes = 64 * kMiB;

// It changes whenever the shard's keys may have moved to other slots.
uint64_t generation_of(const View& view) { return view.index_epoch + uint64_t{1}; }

}  // namespace

Follower::Follower(Cluster& cluster, ShardId shard, Holdings saved, Sink sink)
    : cluster_(cluster),
      number_(shard),
      id_(static_cast<uint32_t>(1 + cluster.random().below(~uint32_t{0}))),
      saved_(std::move(saved)),
      saved_keys_(std::ranges::count_if(saved_.ranks, &Rank::full)),
      sink_(std::move(sink)),
      block_(shard, saved_.generation) {}

Follower::Standing Follower::standing() const {
  Standing standing{.saved_keys = saved_keys_, .unreadable_keys = unreadable_.size(), .scans = scans_};
  if (shard_ == nullptr) return standing;
  const View& view = shard_->view();
  standing.losses_open = view.spec.losses_accepted > losses_settled_;
  if (view.stranded || view.awaits_restore()) standing.stage = Standing::Stage::kLost;
  if (!tail_) return standing;
  const bool scanning = scanned_slots_ < saved_.ranks.size() || !unsure_.empty();
  standing.stage = scanning ? Standing::Stage::kScanning : Standing::Stage::kFollowing;
  standing.epoch = tail_->route()->epoch;
  standing.clock = tail_->clock();
  standing.rest = scanning ? Duration::zero() : rest_;
  return standing;
}

void Follower::leave() {
  if (tail_) tail_->leave_seat();
  lose_track();
}

void Follower::lose_track() {
  tail_.reset();
  logged_.clear();
  logged_bytes_ = 0;
}

Task<> Follower::advance() {
  const std::shared_ptr<Route> route = co_await find_route(cluster_, number_);
  shard_ = cluster_.shard(number_);
  // Settling a loss empties slots, and logs nothing.
  if (tail_ && (route != tail_->route() || losses_settled_ != shard_->view().losses_settled)) lose_track();
  if (!route) co_return;
  const bool following = tail_.has_value();
  const bool good = following ? co_await tail_->pass(logged_) : co_await begin(route);
  if (good && following && !saved_by_clock_) saved_by_clock_ = tail_->clock().value();
  if (good) {
    logged_bytes_ += tail_->bytes_read();
    const Duration since = cluster_.env().now() - std::exchange(advanced_at_, cluster_.env().now());
    const double share =
        static_cast<double>(tail_->bytes_read() + 1) / static_cast<double>(shard_->geometry().log_bytes);
    rest_ = std::chrono::duration_cast<Duration>(
        std::min(since * (kLogShareOfAPass / share), 1.0 * kLongestRest));
  }
  if (good && logged_bytes_ > kMostLoggedBytes) co_await save_logged(kAnyStamp);
  if (!good || !tail_ || !co_await scan_more()) lose_track();
}

Task<bool> Follower::begin(std::shared_ptr<Route> route) {
  losses_settled_ = shard_->view().losses_settled;
  if (const uint64_t generation = generation_of(shard_->view()); generation != saved_.generation) {
    std::vector<Move> moves;
    if (!co_await find_moves(*shard_, *route, saved_, moves)) co_return false;
    begin_generation(generation, route->layout.slots(), moves);
  }
  const Time now = cluster_.env().now();
  const bool may_evict = now - seats_seen_at_ > kSeatLapses;
  FollowerSeats seats = seats_;
  const bool seated = co_await tail_.emplace(*shard_, route).take_seat(id_, seats, may_evict);
  if (may_evict) std::tie(seats_, seats_seen_at_) = std::tie(seats, now);
  if (!seated) co_return false;

  saved_.ranks.resize(route->layout.slots());
  saved_.traces.resize(route->layout.slots());
  scanned_slots_ = 0;
  ++scans_;
  unsure_.clear();
  unreadable_.clear();
  co_return true;
}

void Follower::begin_generation(uint64_t generation, uint64_t slots, std::span<const Move> moves) {
  flush();
  Holdings moved{generation, std::vector<Rank>(slots), std::vector<KeyTrace>(slots)};
  for (const Move move : moves) {
    moved.ranks[move.to] = saved_.ranks[move.from];
    moved.traces[move.to] = saved_.traces[move.from];
  }
  saved_ = std::move(moved);
  saved_keys_ = moves.size();
  for (size_t done = 0; done < moves.size(); done += kMovesInABlock) {
    BlockBuilder block = BlockBuilder::of(number_, generation,
                                          moves.subspan(done, std::min(kMovesInABlock, moves.size() - done)));
    sink_(block);
  }
  block_ = BlockBuilder(number_, generation);
  // The generation must show even if it has no keys.
  if (moves.empty()) block_.add({.item = {.state = State::kEmpty}});
  flush();
}

Task<bool> Follower::scan_more() {
  const Route& route = *tail_->route();
  Env& env = cluster_.env();
  std::vector<SlotAt> slots;
  for (const Time end = env.now() + kScanSlice; scanned_slots_ < saved_.ranks.size() && env.now() < end;) {
    if (!co_await read_page(*shard_, route, scanned_slots_, slots) || !co_await refresh(slots))
      co_return false;
    scanned_slots_ += slots.size();
    retry_at_ = env.now() + kBetweenRetries;
  }
  std::vector<SlotIndex> again = std::exchange(unsure_, {});
  if (env.now() > retry_at_) {
    again.insert(again.end(), unreadable_.begin(), unreadable_.end());
    unreadable_.clear();
    retry_at_ = env.now() + kBetweenRetries;
  }
  std::ranges::sort(again);
  again.erase(std::ranges::unique(again).begin(), again.end());
  co_return again.empty() || (co_await read_slots(*shard_, route, again, slots) && co_await refresh(slots));
}

// Saves what these slots hold, where it is not saved already.
Task<bool> Follower::refresh(std::span<const SlotAt> slots) {
  saved_by_clock_.reset();
  std::vector<SlotAt> changed;
  for (const SlotAt seen : slots) {
    if (!seen.slot.intact()) {
      shard_->call_keeper(*tail_->route(), Call::kScrub);
      unreadable_.push_back(seen.index);
    } else if (!seen.slot.full()) {
      save_empty(seen.index, seen.slot.version());
    } else if (saved_.ranks[seen.index] != Rank(seen.slot.version(), true)) {
      changed.push_back(seen);
    }
  }
  std::vector<Sighting> sightings;
  for (std::span rest(changed); !rest.empty(); rest = rest.subspan(sightings.size())) {
    co_await fetch_records(*shard_, tail_->route(), rest, sightings);
    for (const Sighting& sighting : sightings) {
      if (sighting.result == Fetch::kFound) {
        save(sighting.seen.index, sighting.fetched.record);
      } else {
        (sighting.result == Fetch::kChanged ? unsure_ : unreadable_).push_back(sighting.seen.index);
      }
    }
    // A page of large values takes long. The pass also shows whether the epoch has ended.
    if (rest.size() > sightings.size() || !unreadable_.empty()) {
      if (!co_await tail_->pass(logged_)) co_return false;
      logged_bytes_ += tail_->bytes_read();
    }
  }
  co_return true;
}

Task<bool> Follower::save_up_to(Cut cut) {
  const std::shared_ptr<Route> route = tail_->route();
  const bool exact = co_await save_logged(cut.odd);
  flush();
  // A home that has been replaced may still answer, without the latest writes.
  co_return exact&& co_await shard_->confirm(route, cluster_.moment(), Shard::Trust::kExact);
}

Task<bool> Follower::join(Cut cut) {
  // Whatever was read while the home's clock was still lower had been published before the cut.
  if (saved_by_clock_.value_or(kAnyStamp) >= cut.odd && !TESSERA_MUTANT(join_after_scan)) co_return false;
  // The cut may have been made on the copies of an earlier epoch.
  const std::shared_ptr<Route> route = tail_->route();
  std::vector<Signs> signs(route->replicas.size());
  Round round;
  for (size_t i = 0; i < signs.size(); ++i)
    shard_->read_signs(round, route->replicas[i].peer->link(), signs[i]);
  co_await round;
  const auto was_raised = [&](const Signs& shown) { return shown.clock == cut.last_word(); };
  if (!std::ranges::all_of(signs, was_raised)) co_return false;
  const bool exact = co_await save_up_to(cut);
  // The frame that voided the cut may be forgotten by a second attempt.
  if (!exact) saved_by_clock_.reset();
  co_return exact;
}

// For each slot that the log names, saves the newest published record with a stamp below this one. Yields
// whether that is known to have worked for them all.
Task<bool> Follower::save_logged(uint32_t below_stamp) {
  if (below_stamp == kAnyStamp) saved_by_clock_.reset();
  std::vector<Logged> frames;
  std::vector<SlotIndex> named;
  std::vector<SlotAt> slots;
  bool good = co_await tail_->pass(logged_, &frames);
  for (const auto* each : {&logged_, &frames}) {
    for (const Logged& frame : *each) named.push_back(frame.slot);
  }
  std::ranges::sort(named);
  named.erase(std::ranges::unique(named).begin(), named.end());
  good = good && (named.empty() || named.back() < saved_.ranks.size()) &&
         co_await read_slots(*shard_, *tail_->route(), named, slots);
  // The log is read again behind the slots, so that it has every version that they have been through.
  std::vector<Logged> later;
  frames.clear();
  if (!good || !co_await tail_->pass(later, &frames)) {
    lose_track();
    co_return false;
  }
  for (const auto* each : {&logged_, &later}) frames.insert(frames.end(), each->begin(), each->end());
  std::ranges::sort(frames, {}, [](const Logged& frame) { return std::pair(frame.slot, frame.version); });

  bool exact =
      std::ranges::none_of(frames, [&](const Logged& frame) { return frame.stamp == below_stamp; }) ||
      TESSERA_MUTANT(odd_stamp_counts);
  auto next = frames.begin();
  for (const SlotAt seen : slots) {
    const auto first =
        std::find_if(next, frames.end(), [&](const Logged& frame) { return frame.slot >= seen.index; });
    next = std::find_if(first, frames.end(), [&](const Logged& frame) { return frame.slot > seen.index; });
    if (seen.slot.intact() && save_newest(seen, {first, next}, below_stamp)) continue;
    unsure_.push_back(seen.index);
    exact = false;
  }

  // A frame whose chunk was closed before its slot was read, and that the slot had not reached, lost its
  // race.
  std::erase_if(logged_, [&](const Logged& frame) {
    return saved_.ranks[frame.slot].has_reached(frame.version) ||
           frame.version > std::ranges::lower_bound(slots, frame.slot, {}, &SlotAt::index)->slot.version();
  });
  logged_.insert(logged_.end(), later.begin(), later.end());
  logged_bytes_ = tail_->bytes_read();
  co_return exact;
}

// Goes back from the slot's version, through the versions that each replaced. Yields false if one is missing.
bool Follower::save_newest(SlotAt seen, std::span<const Logged> frames, uint32_t below_stamp) {
  SlotVersion version = seen.slot.version();
  bool empty = !seen.slot.full();
  while (!saved_.ranks[seen.index].has_reached(version)) {
    const auto frame = std::ranges::lower_bound(frames, version, {}, &Logged::version);
    if (frame == frames.end() || frame->version != version) {
      // The keeper removes an expired key without logging.
      if (empty) save_empty(seen.index, version);
      return empty;
    }
    if (!frame->stamp) return false;
    if (*frame->stamp < below_stamp) {
      const std::optional<Record> record = shard_->codec().decode(frame->record, RecordCodec::Place::kLog);
      if (record) record->tombstone ? save_empty(seen.index, version) : save(seen.index, *record);
      return record.has_value();
    }
    empty = version - frame->replaced > kEmptySlotJump;
    version = frame->replaced;
  }
  return true;
}

void Follower::save(SlotIndex slot, const Record& record) {
  if (!std::exchange(saved_.ranks[slot], Rank(record.version, true)).full()) ++saved_keys_;
  saved_.traces[slot] = KeyTrace(KeyHash(record.key, shard_->geometry().hash_seed));
  add_record(block_, slot, record);
  if (block_.full()) flush();
}

void Follower::save_empty(SlotIndex slot, SlotVersion version) {
  if (!std::exchange(saved_.ranks[slot], Rank(version, false)).full()) return;
  --saved_keys_;
  block_.add({.item = {.state = State::kEmpty}, .slot = slot, .version = version});
  if (block_.full()) flush();
}

}  // namespace tessera::backup
