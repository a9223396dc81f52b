#include "client/log/chunk_taker.h"

#include <ranges>

#include "base/check.h"
#include "client/routing/cluster.h"

namespace tessera {
namespace {

constexpr uint32_t kWindowUnits = 64;
// Folds free the log in long stretches, so a narrow window can show no room in a log that is half empty.
constexpr uint32_t kWindowUnitsAfterAMiss = 512;
constexpr uint64_t kLeastReachBytes = 32 * kMiB;
constexpr uint32_t kTriesAtFullSize = 2;  // In a crowd. A shorter run is found sooner, and lost less often.
constexpr uint32_t kMostHalvings = 6;
constexpr Duration kRideOfALook = 50ms;
constexpr Duration kBeforeReserving = 10ms;
// The upper half may have the only room, if no keeper is folding.
constexpr Duration kInTheLowerHalf = 100ms;
// Its holder changes the word at every try, so one that stays the same has been left behind.
constexpr Duration kReservationLapses = 1s;
// With many clients, an equal share would hold up the writes behind a large one until their deadlines.
constexpr Duration kLongestTurn = 1s;

Word looks_taken() { return ChunkEntry::opened(0, 0, 0).word(); }

uint32_t writable_units(const Shard& shard) {
  return static_cast<uint32_t>(shard.view().writable_log_bytes() / shard.geometry().log_unit_bytes);
}

}  // namespace

uint32_t ChunkTaker::units_for(uint64_t bytes) const {
  return static_cast<uint32_t>(std::max<uint64_t>(divide_up(bytes, shard_.geometry().log_unit_bytes), 1));
}

bool ChunkTaker::is_large(uint32_t units) const {
  return units > units_for(std::min(shard_.view().writable_log_bytes() / 64, shard_.geometry().extent_bytes));
}

// A frame that is longer than an extent may be impossible to fold while servers are missing. Those keep out
// of the first quarter, so that they never stop other writes.
uint32_t ChunkTaker::lowest_start(uint32_t units) const {
  return units > units_for(shard_.geometry().extent_bytes) ? writable_units(shard_) / 4 : 0;
}

void ChunkTaker::choose_window(const Demand& demand) {
  const uint32_t units = writable_units(shard_);
  const uint32_t needed = units_for(demand.frame_bytes);
  // Only a keeper clears a reserved run, and none may be folding. So now and then its holder looks elsewhere.
  // The window of a large frame is all that it may use.
  if (const auto window = std::exchange(reserved_window_, {})) {
    first_ = window->start;
    window_.resize(window->units);
  }
  if (holds_reservation() && reservation_.units == needed && first_ + window_.size() <= units) {
    if (is_large(needed) || misses_ % 4 != 3) return;
    reserved_window_ = Run{first_, static_cast<uint32_t>(window_.size())};
  }
  // Small chunks keep out of the last quarter, so that longer frames seldom need to reserve.
  uint32_t begin = lowest_start(needed);
  reach_ = std::clamp(reach_, std::min(units_for(kLeastReachBytes), units / 4 * 3), units / 4 * 3);
  uint32_t end = is_large(needed) ? units : reach_;
  if (!is_large(needed) && needed > 1 && misses_ % 3 == 2) {
    begin = units / 4 * 3;
    end = units;
  }
  // While one waits all the same, they leave it the upper half. A slow writer acts on an old look, and could
  // otherwise get only the reserved run, which serves one of them at a time.
  if (!is_large(needed) && another_holds_reservation() && is_large(reservation_.units) &&
      demand.waited < kInTheLowerHalf) {
    begin = 0;
    end = std::min(reach_, units / 2);
  }
  const uint32_t least = missed_ && !overloaded() ? kWindowUnitsAfterAMiss : kWindowUnits;
  const uint32_t span =
      is_large(needed) ? end - begin : std::min(end - begin, std::max(least, 4 * wanted_units(demand)));
  first_ = begin + static_cast<uint32_t>(shard_.cluster().random().below(end - begin - span + 1));
  window_.resize(span);
}

Task<bool> ChunkTaker::look(std::shared_ptr<Route> route, Demand demand) {
  choose_window(demand);
  links_.clear();
  for (const Replica& replica : route->replicas) links_.push_back(replica.peer->shared_link());
  // A log that stays full may be that of an epoch which has ended.
  boost::container::small_vector<Signs, 3> signs(misses_ % 4 == 1 ? links_.size() : 0);
  LogSigns shown;
  // Thousands of writers may be looking at a full log, and their messages would crowd out the keeper's.
  const bool shares =
      overloaded() && demand.waited > 2 * kRideOfALook && !is_large(units_for(demand.frame_bytes));
  Round round(demand.ahead ? kRideAlong : shares ? kRideOfALook : Duration::zero());
  round.read(*links_[0], route->layout.locate(route->home().copy, CopyLayout::chunk_entry(first_)),
             mutable_bytes_in(window_));
  round.read(*links_[0], signs_address(), mutable_bytes_of(shown));
  for (size_t i = 0; i < links_.size(); ++i) {
    if (i < signs.size()) shard_.read_signs(round, *links_[i], signs[i]);
    if (!links_[i]->open()) round.ping(*links_[i]);
  }
  if (!co_await round) co_return false;
  if (!std::ranges::all_of(signs, [&](const Signs& each) { return shard_.shows_epoch(*route, each); }))
    co_return false;

  for (Word& word : window_) word = word ^ route->home().mask;
  if (as_word(shown.reservation) != as_word(reservation_)) reservation_since_ = shard_.cluster().env().now();
  reservation_ = shown.reservation;
  shard_.log().inserts().note(shown);
  pace_ = std::min(shown.pace_us, LogSigns::kLongestPaceUs) * 1us;
  const auto free = static_cast<size_t>(std::ranges::count(window_, Word{}));
  const bool reaches_all = reach_ == writable_units(shard_) / 4 * 3;
  crowded_ = pace_ > 0ns || (reaches_all && free * 3 < window_.size());
  full_looks_ = reaches_all && free * 8 < window_.size() ? full_looks_ + 1 : 0;
  adjust_reach(free);
  if (another_holds_reservation() && shard_.cluster().env().now() - reservation_since_ > kReservationLapses)
    swap_reservation({});
  co_return true;
}

// Clients keep to the low part of a large log while that is half empty, so that the rest is never paged in.
void ChunkTaker::adjust_reach(size_t free_units) {
  if (free_units * 2 < window_.size()) reach_ *= 2;
  if (free_units * 8 > window_.size() * 7) reach_ -= reach_ / 16;
}

bool ChunkTaker::log_holds_much() const { return reach_ > units_for(kLeastReachBytes); }

// The pace is for a chunk of the usual size, and others count by their bytes.
Time ChunkTaker::next_turn() const {
  const int64_t usual = units_for(shard_.view().writable_log_bytes() / 256);
  return taken_at_ + std::min(pace_ * taken_units_ / usual, kLongestTurn);
}

// Room that is taken for later is kept from others, which matters when the log is crowded.
uint32_t ChunkTaker::wanted_units(const Demand& demand) const {
  const uint64_t log_bytes = shard_.view().writable_log_bytes();
  const uint64_t later = std::min(demand.usual_bytes, log_bytes / (crowded_ ? 4096 : 256));
  const uint64_t due = std::min(demand.due_bytes, log_bytes / (crowded_ ? 256 : 64));
  const uint32_t halvings =
      log_holds_much() ? std::min(std::max(misses_, kTriesAtFullSize) - kTriesAtFullSize, kMostHalvings) : 0;
  return units_for(std::max(demand.frame_bytes, std::max(later, due) >> halvings));
}

// The first of `wanted` units, or else the longest that is near. All who share a window would find the same
// one if they searched all of it.
ChunkTaker::Run ChunkTaker::find_free_run(uint32_t from, uint32_t needed, uint32_t wanted) const {
  Run best;
  Run run{from, 0};
  for (uint32_t i = from; i < window_.size() && best.units < wanted; ++i) {
    if (i - from >= std::max(kWindowUnits, 4 * wanted) && best.units >= needed) break;
    run = may_take(i) ? Run{run.start, run.units + 1} : Run{i + 1, 0};
    if (run.units > best.units) best = run;
  }
  return best;
}

// A search from just anywhere would usually end at the start of a free stretch, and so would everyone else's.
uint32_t ChunkTaker::random_free_place() const {
  uint64_t left = shard_.cluster().random().below(std::ranges::count(window_, Word{}) + 1);
  const auto place = std::ranges::find_if(window_, [&](Word word) { return word == Word{} && left-- == 0; });
  return static_cast<uint32_t>(place - window_.begin());
}

// Two takes that overlap in part can both fail. So large frames lie end to end, counted from the end of the
// log. This is how many do.
uint32_t ChunkTaker::upper_places(uint32_t units) const {
  return std::min<uint32_t>(std::max(writable_units(shard_) / 2, units), window_.size()) / units;
}

std::optional<ChunkTaker::Run> ChunkTaker::free_run_in_upper_half(uint32_t units) const {
  const uint32_t places = upper_places(units);
  const uint64_t any = shard_.cluster().random().below(places + 1);
  for (uint32_t i = 0; i < places; ++i) {
    const auto start = static_cast<uint32_t>(window_.size() - ((((any + i) % places) + 1) * units));
    if (std::ranges::all_of(std::views::iota(start, start + units),
                            [&](uint32_t at) { return may_take(at); }))
      return Run{start, units};
  }
  return std::nullopt;
}

Task<ChunkTaker::Result> ChunkTaker::take(std::shared_ptr<Route> route, Demand demand,
                                          std::shared_ptr<Chunk>& chunk) {
  if (pace_ > 0ns && shard_.cluster().env().now() < next_turn()) {
    TESSERA_PROBE("take held back");
    co_return Result::kHeldBack;
  }
  ++misses_;
  const uint32_t needed = units_for(demand.frame_bytes);
  // Those who have just arrived look most often, and would take every long run that a fold frees.
  if (is_large(needed) && another_holds_reservation() && demand.waited < reservation_.waited_ms * 1ms / 2) {
    TESSERA_PROBE("large frame stood back");
    const uint32_t theirs = lowest_start(reservation_.units);
    if (first_ >= theirs) co_return Result::kHeldBack;
    window_.resize(std::min<size_t>(window_.size(), theirs - first_));
  }
  const uint32_t wanted = wanted_units(demand);
  Random& random = shard_.cluster().random();
  // Writers of large records all read the whole table, and those of a crowd or that have lost a race may
  // share a window. So each starts its search somewhere else.
  const bool anywhere = std::exchange(missed_, true) || is_large(needed) || log_holds_much();
  Run run = find_free_run(anywhere ? random_free_place() : 0, needed, wanted);
  if (run.units < needed && anywhere) run = find_free_run(0, needed, wanted);
  if (is_large(needed) && reservation_.ticket != 0) run = free_run_in_upper_half(needed).value_or(run);
  if (holds_reservation() && reservation_.first >= first_) {
    const Run reserved = find_free_run(reservation_.first - first_, needed, needed);
    if (reserved.start == reservation_.first - first_ && reserved.units == needed) run = reserved;
  }
  const bool starves = needed <= window_.size() && demand.waited >= kBeforeReserving;
  if (run.units < needed) {
    TESSERA_PROBE("no chunk to be had");
    if (starves && needed > 1) reserve(needed, demand.waited, true);
    co_return Result::kNoRoom;
  }

  // Reserving only once this try has failed would go by a look that is twice as old.
  if (starves && is_large(needed) && misses_ > 1) reserve(needed, demand.waited, true);
  // A write keeps its chunk open for three round trips.
  const Time now = shard_.cluster().env().now();
  // A crowd of writers that write little would fill the log with empty chunks, and the links with takes.
  const bool for_long =
      log_holds_much() && run.units == 1 && 2 * demand.usual_bytes < shard_.geometry().log_unit_bytes;
  const bool slow = for_long || shard_.cluster().is_neglected(now) ||
                    4 * links_[0]->round_trip(now) > shard_.view().spec.tuning.open_chunk_ms * 1ms;
  const auto taken = std::allocate_shared<Chunk>(
      pool::Allocator<Chunk>(), shard_.cluster().peers().sender(), route, links_, first_ + run.start,
      run.units, shard_.geometry(), low_bits(random.next(), ChunkEntry::kNonceBits), slow);
  if (needed <= 1 && run.units > 1) taken->keep_room_for_list();
  being_taken_ = taken;
  PooledVector<Word> before;
  boost::container::small_vector<Signs, 3> signs(links_.size());
  Round round(demand.ahead ? kRideAlong : Duration::zero());
  taken->take(round, before);
  // Behind the CASes: a keeper that has fenced this epoch either sees the chunk, or is seen here.
  for (size_t i = 0; i < links_.size(); ++i) shard_.read_signs(round, *links_[i], signs[i]);
  if (!co_await round) co_return Result::kTrouble;
  being_taken_.reset();
  const auto shows_epoch = [&](const Signs& shown) { return shard_.shows_epoch(*route, shown); };
  if (!std::ranges::all_of(signs, shows_epoch) && !TESSERA_MUTANT(no_take_epoch)) co_return Result::kTrouble;
  if (route != shard_.latest_route()) co_return Result::kTrouble;
  if (!taken->was_free(before)) {
    taken->give_back();
    // Takes that fail leave the table looking empty, so only lost races show how many writers there are.
    if (starves) reach_ = std::min(2 * reach_, writable_units(shard_) / 4 * 3);
    // A slow writer may always see room, and always be too late for it. But not this run again: what each try
    // leaves on a standby can spoil the next.
    std::fill_n(window_.begin() + run.start, run.units, looks_taken());
    if (starves) reserve(needed, demand.waited, first_ + run.start != reservation_.first);
    co_return Result::kNoRoom;
  }
  chunk = taken;
  taken_at_ = shard_.cluster().env().now();
  taken_units_ = run.units;
  took_for_long_ = for_long;
  TESSERA_PROBE("chunk taken");
  missed_ = false;
  withdraw();
  co_return Result::kTaken;
}

bool ChunkTaker::may_take(uint32_t place) const {
  // The log may have shrunk since the window was chosen.
  return ChunkEntry(window_[place]).free() && first_ + place < writable_units(shard_) &&
         !(another_holds_reservation() && first_ + place - reservation_.first < reservation_.units);
}

// The holder's age is as of its last try, and taking over from one as old would only waste its turn.
bool ChunkTaker::is_clearly_older(Duration waited) const {
  return waited > (reservation_.waited_ms * 1250us) + 50ms;
}

void ChunkTaker::reserve(uint32_t units, Duration waited, bool same_run) {
  if (reserved_window_ || (another_holds_reservation() && !is_clearly_older(waited))) return;
  TESSERA_PROBE("run of the log reserved");
  // The keeper is already clearing the present run, so whoever takes the reservation over keeps that.
  const bool goes_on = same_run && reservation_.ticket != 0 && reservation_.units == units &&
                       reservation_.first >= first_ && reservation_.first + units <= first_ + window_.size();
  if (ticket_ == 0) ticket_ = shard_.cluster().random().next() | 1;
  const Reservation wanted{
      .first = goes_on ? reservation_.first : static_cast<uint16_t>(first_ + soonest_free(units)),
      .units = static_cast<uint16_t>(units),
      .waited_ms = static_cast<uint32_t>(waited / 1ms),
      .ticket = ticket_};
  // A word that was free may have gone to an older writer since.
  if (!another_holds_reservation()) return swap_reservation(wanted);
  // Not by CAS, which a slow client would lose every time, since quick ones keep changing the word. If this
  // displaces an older writer, that one takes it back.
  reservation_ = wanted;
  links_[0]->write(signs_address(), bytes_of(wanted));
  links_[0]->flush();
}

// An open chunk may stay for a second, and a closed one only until the next fold.
uint32_t ChunkTaker::soonest_free(uint32_t units) const {
  const auto weight = [&](uint32_t i) -> uint64_t {
    const ChunkEntry entry(window_[i]);
    return entry.open() ? ChunkEntry::kMaxUnits : entry.free() ? 0 : 1;
  };
  std::pair<uint64_t, uint32_t> best{~uint64_t{0}, 0};
  uint64_t sum = 0;
  for (uint32_t i = 0; i < window_.size(); ++i) {
    sum += weight(i) - (i >= units ? weight(i - units) : 0);
    const size_t behind = window_.size() - (i + 1);
    const bool suits = !is_large(units) || (behind % units == 0 && behind / units < upper_places(units));
    if (i + 1 >= units && suits) best = std::min(best, std::pair(sum, i + 1 - units));
  }
  return best.second;
}

void ChunkTaker::swap_reservation(Reservation to) {
  links_[0]->cas(signs_address(), as_word(std::exchange(reservation_, to)), as_word(to));
  links_[0]->flush();
}

RegionOffset ChunkTaker::signs_address() const {
  return Directory(shard_.geometry()).log_signs(shard_.view().shard);
}

void ChunkTaker::withdraw() {
  if (holds_reservation()) swap_reservation({});
  ticket_ = 0;
  misses_ = 0;
}

void ChunkTaker::leave() {
  withdraw();
  if (const auto chunk = being_taken_.lock()) chunk->close();
}

}  // namespace tessera
