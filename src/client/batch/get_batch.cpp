#include "client/batch/get_batch.h"

#include "base/check.h"
#include "client/engine/blame.h"
#include "client/engine/engine.h"
#include "client/read/get.h"

namespace tessera {
namespace {

// A run that arrives in two pieces is copied together, so none should be long.
constexpr uint32_t kLongestRunBytes = 20 * kKiB;

}  // namespace

GetBatch::GetBatch(Party& party, size_t expected) : Row(party) {
  constexpr size_t kUsualKeyBytes = 32;
  members_.reserve(std::min(expected, kMost));
  keys_.reserve(members_.capacity() * kUsualKeyBytes);
}

bool GetBatch::add(Bytes key, uint64_t tag, KeyHash hash) {
  size_t at = hash.low % by_hash_.size();
  for (; by_hash_[at] != 0; at = (at + 1) % by_hash_.size()) {
    Member& other = members_[by_hash_[at] - 1];
    if (other.hash != hash || key_of(other) != key) continue;
    twins_.emplace_back(tag, other.twin);
    other.twin = static_cast<Place>(twins_.size());
    return false;
  }
  Member& member = members_.emplace_back();
  prefetch_beyond(&member);
  member.hash = hash;
  member.tag = tag;
  member.order = engine().count_begun();
  member.key_at = static_cast<uint16_t>(keys_.size());
  member.key_size = static_cast<uint16_t>(key.size());
  keys_.append(key);
  prefetch_beyond(keys_.data() + keys_.size());
  by_hash_[at] = static_cast<Place>(members_.size());
  return true;
}

void GetBatch::for_each_tag(const Member& member, auto visit) const {
  visit(member.tag);
  for (Place twin = member.twin; twin != 0; twin = twins_[twin - 1].next) visit(twins_[twin - 1].tag);
}

// ---- Leaving ----

[[gnu::noinline]] Get& GetBatch::hand_over(Member& member) {
  TESSERA_PROBE("get left its batch");
  std::unique_ptr<Get> made = engine().gets().make(shared_party(), key_of(member), member.tag, member.hash);
  Get& get = *made;
  for (Place twin = member.twin; twin != 0; twin = twins_[twin - 1].next) get.add_twin(twins_[twin - 1].tag);
  engine().adopt(std::move(made), member.order);
  member.has_left = true;
  return get;
}

Time GetBatch::expire(Time now) {
  if (abandoned()) return Time::max();
  const Time submitted = party().submitted;
  if (submitted + party().timeout > now) return submitted + party().timeout;
  TESSERA_PROBE("batch of gets reached its deadline");
  Cause cause = party().job.delay;
  job().abandoned = true;
  const Buffer message = blame_silent_servers(cause, cluster(), party().shard_number, submitted);
  for (const Member& member : members_) {
    if (member.has_left) continue;
    for_each_tag(member, [&](uint64_t tag) {
      tessera_result& result = engine().results().add(tag, submitted, message, {}, member.key_size);
      result.status = cause.status;
      result.message = cause.message;
    });
  }
  return Time::max();
}

// They have had their answers.
void GetBatch::drop_if_abandoned() {
  if (!abandoned()) [[likely]]
    return;
  for (Member& member : members_) {
    if (!member.has_left) engine().gets().count_answered(party(), 1);
    member.has_left = true;
  }
}

void GetBatch::retry() {
  slots_.release();
  drop_if_abandoned();
  for (Member& member : members_) {
    if (!member.has_left) hand_over(member).take_over_trouble();
  }
  engine().discard(*this);
}

// ---- Round 1: the slots ----

void GetBatch::start() {
  engine().gets().note_batch_size(members_.size());
  if (!cluster().batching() || !awaits_check<&GetBatch::set_out>()) set_out();
}

void GetBatch::set_out() {
  drop_if_abandoned();
  const bool is_usual = shared_route() && cluster().batching();
  bool any_stays = false;
  for (Member& member : members_) {
    if (member.has_left) continue;
    if (is_usual && (!engine().may_apply_late(member.hash, key_of(member)) ||
                     TESSERA_MUTANT(batch_overtakes_unknown))) [[likely]] {
      any_stays = true;
    } else {
      hand_over(member).take_over();
    }
  }
  any_stays ? look_up() : engine().discard(*this);
}

void GetBatch::look_up() {
  const Route& to = route();
  Hints& hints = cluster().hints();
  Round& round = new_round();
  slots_.begin(round, home());
  slots_.reserve(kUsualBuckets * members_.size());
  for (Member& member : members_) {
    if (member.has_left) continue;
    const Hint* hint = hints.find(member.hash);
    member.is_remembered = hint != nullptr && to.layout.index().holds(hint->index);
    if (member.is_remembered) {
      member.index = hint->index;
      member.slot = hint->slot;
      member.verb = static_cast<uint16_t>(slots_.read(to.slot_address(hint->index), kWordBytes));
    } else {
      const auto starts = to.layout.buckets(member.hash);
      member.index = starts[0];
      member.second_bucket = starts[1];
      member.verb = static_cast<uint16_t>(slots_.read(to.slot_address(starts[0]), kBucketBytes));
      slots_.read(to.slot_address(starts[1]), kBucketBytes);
    }
  }
  horizon_.start(round, home());
  cluster().stats().round_trips += members_.size() - 1;
  await_home<&GetBatch::after_slots>();
}

// The home has shown the slots, and the epoch behind them.
void GetBatch::after_slots() {
  pool::prefetch(members_.data(), members_.size() * sizeof(Member));
  drop_if_abandoned();
  const Route& to = route();
  const KnownSegments& segments = shard().known_segments();
  bool any_expires = false;
  for (Member& member : members_) {
    if (member.has_left) continue;
    std::optional<SlotAt> seen;
    if (member.is_remembered) {
      seen = {member.index, to.loaded(load<Word>(slots_.body(member.verb)))};
    } else if (seen = first_candidate(to, member.index, slots_.body(member.verb), member.hash); !seen) {
      seen = first_candidate(to, member.second_bucket, slots_.body(member.verb + 1), member.hash);
    }
    if (!seen || !may_hold(seen->slot, member.hash) || !seen->slot.intact()) [[unlikely]] {
      hand_over_slots(member);
      continue;
    }
    member.is_news = seen->slot != member.slot;
    member.index = seen->index;
    member.slot = seen->slot;
    any_expires |= member.slot.expires();
    segments.prefetch(member.slot);
  }
  slots_.release();
  if (any_expires)
    expired_through_ms_ = horizon_.expired_through_ms(cluster(), party().job, cluster().env().now());
  after_the_others<&GetBatch::read_records>();
}

[[gnu::noinline]] void GetBatch::hand_over_slots(Member& member) {
  Get& get = hand_over(member);
  member.is_remembered ? get.take_over_slot(member.index, slots_.slice(member.verb))
                       : get.take_over_buckets({slots_.slice(member.verb), slots_.slice(member.verb + 1)});
}

// ---- Round 2: the records ----

// If the tick's puts have deeds, the home's records come with their publishes.
GetBatch::Trip& GetBatch::new_trip() { return *trips_.emplace_back(std::make_unique<Trip>(*this)); }

void GetBatch::read_records() {
  constexpr size_t kUsualTrips = 24;
  drop_if_abandoned();
  trips_.reserve(kUsualTrips);
  const RecordFinder finder(shard(), route());
  boost::container::small_vector<std::pair<const Link*, Trip*>, kUsualTrips> latest;  // On each link.
  boost::container::small_vector<Member*, kUsualTrips> others;
  for (size_t i = 0; i < members_.size(); ++i) {
    Member& member = members_[i];
    if (member.has_left) continue;
    const uint64_t length = readable_length(shard().geometry(), route(), member.slot);
    const Spot spot =
        member.slot.length() < kLargeAnswerBytes && length > 0 ? finder.find(member.slot, length) : Spot{};
    if (spot.link == nullptr) [[unlikely]] {
      others.push_back(&member);
      continue;
    }
    auto* on_link = std::ranges::find(latest, spot.link, &decltype(latest)::value_type::first).get_ptr();
    if (on_link == latest.data() + latest.size()) on_link = &latest.emplace_back(spot.link, nullptr);
    Trip*& trip = on_link->second;
    if (trip == nullptr || trip->run.bytes() >= kLongestRunBytes) {
      trip = &new_trip();
      trip->run.begin(*trip, *spot.link);
    }
    member.record_bytes = static_cast<uint16_t>(length);
    member.verb = static_cast<uint16_t>(trip->run.read(spot.address, member.record_bytes));
    *std::exchange(trip->last, &member.next) = static_cast<Place>(i + 1);
    ++cluster().stats().round_trips;
  }
  // Not before now, because their verbs would interrupt the runs.
  for (Member* member : others) read_in_pieces(*member);

  open_trips_ = trips_.size() + 1;
  for (const std::unique_ptr<Trip>& trip : trips_)
    trip->then(
        [](Round& round) { static_cast<Trip&>(round).batch.check_records(static_cast<Trip&>(round)); });
  end_trip();
}

void GetBatch::read_in_pieces(Member& member) {
  if (member.slot.length() >= kLargeAnswerBytes)
    return hand_over(member).take_over_candidate({member.index, member.slot});
  Trip& trip = new_trip();
  trip.first = static_cast<Place>(&member - members_.data() + 1);
  trip.pieces.start(trip, shard(), route(), member.slot);
  ++cluster().stats().round_trips;
}

bool GetBatch::is_plain_answer(const Member& member, const Record& record) const {
  const bool lives = record.expires_at_ms == 0 || TESSERA_MUTANT(batch_ignores_expiry) ||
                     (expired_through_ms_ && !record.expired(*expired_through_ms_));
  return (record.key == key_of(member) || TESSERA_MUTANT(batch_ignores_key)) && lives && !record.ghost &&
         (record.extensions.empty() || TESSERA_MUTANT(batch_ignores_guards));
}

void GetBatch::check_records(Trip& trip) {
  if (open_trips_ == trips_.size()) {
    pool::prefetch(members_.data(), members_.size() * sizeof(Member));
    pool::prefetch(keys_.data(), keys_.size());
    for (const Member& member : members_) {
      if (member.is_news) cluster().hints().prefetch(member.hash);
    }
  }
  drop_if_abandoned();
  Shard& its = shard();
  Hints& hints = cluster().hints();
  Results& results = engine().results();
  const bool is_confirmed =
      its.confirmed(route(), begin(), Trust::kLease) || TESSERA_MUTANT(batch_unconfirmed);
  const Buffer& buffer = trip.run.answered() ? trip.run.buffer() : trip.pieces.buffer();
  uint32_t answered = 0;
  for (Place place = trip.first; place != 0; place = members_[place - 1].next) {
    Member& member = members_[place - 1];
    if (member.has_left) continue;
    const SlotAt seen{member.index, member.slot};
    const Bytes bytes = trip.run.answered() ? Bytes(trip.run.body(member.verb), member.record_bytes)
                        : trip.failed()     ? Bytes()
                                            : trip.pieces.bytes();
    const std::optional<Record> record =
        sighted_record(its, seen, bytes, place_of(its.geometry(), seen.slot));
    if (!record || !is_confirmed || !is_plain_answer(member, *record)) [[unlikely]] {
      hand_over(member).take_over_record(seen, record, buffer);
      continue;
    }
    if (member.is_news) hints.note(member.hash, seen);
    const tessera_version version = version_of(its.geometry(), seen, *record);
    for_each_tag(member, [&](uint64_t tag) {
      tessera_result& result = results.add(tag, party().submitted, buffer, record->value, member.key_size);
      result.version = version;
      result.expires_at_ms = record->expires_at_ms;
      result.message = "";
    });
    member.has_left = true;
    ++answered;
  }
  if (answered > 0) TESSERA_PROBE("batch answered gets");
  engine().gets().count_answered(party(), answered);
  trip.run.release();
  trip.pieces = {};
  end_trip();
}

void GetBatch::end_trip() {
  if (--open_trips_ == 0) engine().discard(*this);
}

}  // namespace tessera
