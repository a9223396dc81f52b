#include "store/lookup.h"

#include "base/check.h"

namespace tessera {
namespace {

using Place = RecordCodec::Place;

// A loss that lasts this long is reported, and not waited out until the deadline.
constexpr Duration kLostAfter = 3s;
// A lone get that meets an unknown segment learns its neighbours too. Each would cost another a round trip.
constexpr uint32_t kEntriesAtOnce = 16;

uint64_t readable_length(const Geometry& geometry, Slot slot) {
  if (in_log(geometry, slot.address())) return std::min(slot.length(), geometry.log_bytes - slot.address());
  return std::min(slot.length(), geometry.segment_bytes() - segment_place(geometry, slot.address()).offset);
}

void read_log(Round& round, const Route& route, const Site& site, uint64_t address, MutableBytes into) {
  Link& link = site.peer->link();
  route.layout.for_each_part(site.copy, route.layout.log(address), into.size(),
                             [&](uint64_t at, uint64_t offset, uint64_t length) {
                               round.read(link, at, into.subspan(offset, length));
                             });
}

bool accept(const Shard& shard, Sighting seen, const Buffer& bytes, Place place, Fetched& fetched) {
  return accept_record(shard, seen, bytes, bytes.bytes(), place, fetched);
}

// Reads the slot again, and its segment's entry. kFound means that the slot still points there.
Task<Fetch> look_again(Shard& shard, const Route& route, Sighting seen) {
  const Geometry& geometry = shard.geometry();
  Link& home = route.home().peer->link();
  Word word;
  Signs signs;
  std::vector<std::string> entries;
  Round round;
  if (!in_log(geometry, seen.slot.address())) {
    const uint32_t id = segment_place(geometry, seen.slot.address()).id;
    const bool just_one = shard.segment(id) != nullptr || shard.cluster().batching();
    entries.resize(just_one ? 1 : std::min(kEntriesAtOnce, geometry.max_segments));
    const auto first = static_cast<uint32_t>(id - (id % entries.size()));
    for (uint32_t i = 0; i < entries.size(); ++i) shard.read_entry(round, route, first + i, entries[i]);
  }
  round.read(home, route.slot_address(seen.index), mutable_bytes_of(word));
  shard.read_signs(round, home, signs);
  co_await round;
  if (!shard.home_shows_epoch(route, signs)) co_return Fetch::kTrouble;
  for (std::string& entry : entries) {
    correct_segment_header(entry.data());
    shard.remember(entry);
  }
  co_return route.loaded(word).with_claims(0) == seen.slot.with_claims(0) ? Fetch::kFound : Fetch::kChanged;
}

enum class Search : uint8_t { kFound, kUnreadable, kWrongBytes };

// Tries the usual source, and with `thorough` the others too.
Task<Search> search(Shard& shard, const Route& route, Sighting seen, bool thorough, Fetched& fetched) {
  const Geometry& geometry = shard.geometry();
  const Buffer bytes(readable_length(geometry, seen.slot));
  if (in_log(geometry, seen.slot.address())) {
    for (const Site& site : thorough ? route.standbys() : std::span(route.sites).first(1)) {
      Round round;
      read_log(round, route, site, seen.slot.address(), bytes.writable());
      if (!co_await round) co_return Search::kUnreadable;
      if (accept(shard, seen, bytes, Place::kLog, fetched)) co_return Search::kFound;
    }
    co_return Search::kWrongBytes;
  }

  const SegmentPlace place = segment_place(geometry, seen.slot.address());
  if (shard.segment(place.id) == nullptr) co_return Search::kWrongBytes;
  const Segment segment = *shard.segment(place.id);
  shard.refresh_if_degraded(place.id);
  if (!co_await shard.segments().read(segment, place.offset, bytes.writable())) co_return Search::kUnreadable;
  if (accept(shard, seen, bytes, Place::kStripe, fetched)) co_return Search::kFound;
  for (const uint32_t without : thorough ? segment.suspects() : std::vector<uint32_t>()) {
    if (co_await shard.segments().read(segment, place.offset, bytes.writable(), without) &&
        accept(shard, seen, bytes, Place::kStripe, fetched)) {
      TESSERA_PROBE("read around a damaged block");
      shard.call_keeper(route, Call::kScrub);
      co_return Search::kFound;
    }
  }
  co_return Search::kWrongBytes;
}

bool too_many_lost(const Shard& shard, Slot slot) {
  if (in_log(shard.geometry(), slot.address()) || shard.view_is_behind()) return false;
  const Segment* segment = shard.segment(segment_place(shard.geometry(), slot.address()).id);
  return segment != nullptr && !shard.view().can_decode(*segment);
}

}  // namespace

void Buckets::read(Round& round, Link& home, const Route& route, KeyHash hash) {
  mask_ = route.home().mask;
  starts_.clear();
  for (uint32_t level = 0; level < route.layout.levels(); ++level) {
    for (const uint32_t start : route.layout.buckets(hash, level)) starts_.push_back(start);
  }
  words_.resize(starts_.size() * kBucketSlots, boost::container::default_init);
  for (size_t i = 0; i < starts_.size(); ++i) {
    round.read(home, route.slot_address(starts_[i]),
               mutable_bytes_in(std::span(&words_[i * kBucketSlots], kBucketSlots)));
  }
}

bool Buckets::intact() const {
  return std::ranges::all_of(words_, [&](Word word) { return Slot(word ^ mask_).tells_key(); });
}

Cause Buckets::damage() const {
  const bool repairable =
      std::ranges::any_of(words_, [&](Word word) { return !Slot(word ^ mask_).intact(); });
  return repairable ? kDamagedIndex
                    : Cause{TESSERA_LOST, "a slot that may have held the key is damaged on every copy"};
}

std::optional<Sighting> Buckets::free_slot(KeyHash hash) const {
  std::optional<Sighting> best;
  uint32_t most_free = 0;
  for (size_t bucket = 0; bucket < starts_.size() && (bucket % 2 == 1 || !best); ++bucket) {
    Sighting candidate;
    uint32_t free = 0;
    for (uint32_t step = 0; step < kBucketSlots; ++step) {
      // Keys start at different places, so that concurrent inserts seldom meet.
      const Sighting seen = (*this)[(bucket * kBucketSlots) + ((hash.tag() + step) % kBucketSlots)];
      if (seen.slot.full() || seen.slot.claims() > 0) continue;
      candidate = seen;
      ++free;
    }
    if (free > most_free) best = candidate;
    most_free = std::max(most_free, free);
  }
  return best;
}

bool accept_record(const Shard& shard, Sighting seen, const Buffer& buffer, Bytes bytes, Place place,
                   Fetched& fetched) {
  const auto record = shard.codec().decode(bytes, place);
  if (!record || record->tombstone) return false;
  if (record->version != seen.slot.version() && !TESSERA_MUTANT(no_version_check)) return false;
  if (record->slot != seen.index && !TESSERA_MUTANT(no_slot_check)) return false;
  fetched = {buffer, *record};
  return true;
}

Spot spot_of_whole(Shard& shard, const Route& route, Slot slot) {
  const Geometry& geometry = shard.geometry();
  const uint64_t length = readable_length(geometry, slot);
  Spot spot{.length = static_cast<uint32_t>(length)};
  if (in_log(geometry, slot.address())) {
    route.layout.for_each_part(route.home().copy, route.layout.log(slot.address()), length,
                               [&](uint64_t at, uint64_t, uint64_t part) {
                                 if (part == length) spot = {&route.home().peer->link(), at, spot.length};
                               });
  } else if (const SegmentPlace place = segment_place(geometry, slot.address());
             const Segment* segment = shard.segment(place.id)) {
    for_each_cell(geometry, *segment, place.offset, length, [&](CellPiece piece) {
      const Column& column = segment->columns[piece.column];
      if (piece.length == length)
        spot = {shard.if_up(column.member), shard.segments().address(column, piece.extent_offset),
                spot.length};
    });
  }
  return spot.link != nullptr && spot.link->failed() ? Spot{} : spot;
}

bool RecordRead::start(Round& round, Shard& shard, const Route& route, Slot slot, uint64_t limit) {
  const Geometry& geometry = shard.geometry();
  bytes_ = Buffer(std::min(limit, readable_length(geometry, slot)));
  place_ = place_of(geometry, slot);
  slot_ = slot;
  if (place_ == Place::kLog) {
    read_log(round, route, route.home(), slot.address(), bytes_.writable());
    return true;
  }
  const SegmentPlace place = segment_place(geometry, slot.address());
  const Segment* segment = shard.segment(place.id);
  if (segment == nullptr || !shard.segments().start(round, *segment, place.offset, bytes_.writable()))
    bytes_ = {};
  return static_cast<bool>(bytes_);
}

bool RecordRead::finish(const Shard& shard, Sighting seen, Fetched& fetched) {
  // A replay gives out again the number of a record that was never published, whose bytes may linger at the
  // address of an older version. Only published records reach a stripe, so there the number is proof enough.
  const bool same = slot_.version() == seen.slot.version() ||
                    (place_ == Place::kStripe && slot_.address() == seen.slot.address());
  if (!same && !TESSERA_MUTANT(any_address)) return false;
  return bytes_ && accept(shard, seen, bytes_, place_, fetched);
}

Task<Fetch> fetch(Shard& shard, std::shared_ptr<Route> route, Job& job, Sighting seen, Fetched& fetched) {
  Search result = Search::kWrongBytes;
  for (const bool thorough : {false, false, true}) {
    result = co_await search(shard, *route, seen, thorough, fetched);
    if (result == Search::kFound) co_return Fetch::kFound;
    ++shard.cluster().stats().round_trips;
    if (const Fetch again = co_await look_again(shard, *route, seen); again != Fetch::kFound) co_return again;
    // Each search waits for the silent servers, and a deadline that came first would hide the cause.
    if (result == Search::kUnreadable && too_many_lost(shard, seen.slot)) {
      job.delay = {TESSERA_LOST, "more of the key's servers are lost than the erasure code covers"};
      co_return Fetch::kTrouble;
    }
  }
  if (result == Search::kWrongBytes) {
    shard.call_keeper(*route, Call::kScrub);
    job.delay = {TESSERA_LOST, "the key's record is damaged, and parity cannot repair it"};
  }
  co_return Fetch::kTrouble;
}

Task<bool> ride_out(Shard& shard, const Route* tried, Job& job) {
  if (shard.view().stranded)
    job.delay = {TESSERA_LOST, "no server that is up has this key's index and log intact"};
  if (job.delay.status == TESSERA_LOST && shard.cluster().env().now() - job.begin.time > kLostAfter &&
      job.setbacks > 8) {
    co_return false;
  }
  co_await shard.await_retry(tried, job.setbacks);
  co_return true;
}

}  // namespace tessera
