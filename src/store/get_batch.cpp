#include "store/get_batch.h"

namespace tessera {
namespace {

constexpr Shard::Trust kLease = Shard::Trust::kLease;
constexpr size_t kLikelyKeyBytes = 32;
constexpr uint32_t kMostRoutes = 2;

bool same(tessera_version one, tessera_version other) {
  return one.slot == other.slot && one.number == other.number;
}

}  // namespace

GetBatch::GetBatch(Cluster& cluster, Results& results, Owner& owner, uint32_t shard, size_t likely_gets)
    : cluster_(cluster), results_(results), owner_(owner), shard_number_(shard) {
  gets_.reserve(likely_gets);
  keys_.reserve(likely_gets * kLikelyKeyBytes);
}

void GetBatch::add(const tessera_request& given, KeyHash hash, uint32_t timeout_ms) {
  const Bytes key(given.key.data, given.key.size);
  Get& get = gets_.emplace_back();
  get.hash = hash;
  get.tag = given.tag;
  get.timeout_ms = timeout_ms;
  get.key_at = static_cast<uint32_t>(keys_.size());
  get.key_size = static_cast<uint16_t>(key.size());
  get.if_changed = given.if_changed != 0;
  keys_.append(key);
  if (given.if_changed != 0) keys_.append(bytes_of(given.version));
}

Time GetBatch::start(Moment begin) {
  begin_ = begin;
  // In a tight loop, because each waits for a walk of the page tables, and only near ones overlap.
  for (const Get& get : gets_) cluster_.hints().prefetch(get.hash);
  pair_twins();
  return begin.time + (std::ranges::min(gets_, {}, &Get::timeout_ms).timeout_ms * 1ms);
}

bool GetBatch::asks_the_same(const Get& one, const Get& other) const {
  return one.hash == other.hash && one.timeout_ms == other.timeout_ms && key_of(one) == key_of(other) &&
         one.if_changed == other.if_changed && same(known_version(one), known_version(other));
}

void GetBatch::pair_twins() {
  PooledVector<uint32_t> table(std::bit_ceil(2 * gets_.size()));  // Of numbers plus one.
  int keys = 0;
  for (uint32_t number = 0; number < gets_.size(); ++number) {
    Get& get = gets_[number];
    for (size_t place = get.hash.low; get.stage != Stage::kOver; ++place) {
      uint32_t& entry = table[place & (table.size() - 1)];
      if (entry == 0) {
        entry = number + 1;
        ++keys;
        break;
      }
      Get& first = gets_[entry - 1];
      if (!asks_the_same(first, get)) continue;
      get.twin = std::exchange(first.twin, number);
      get.stage = Stage::kOver;
    }
  }
  cluster_.count_jobs(keys);
}

Task<> GetBatch::run() {
  shard_ = cluster_.shard(shard_number_);
  const bool together = cluster_.batching() || std::ranges::any_of(gets_, &Get::if_changed);
  const auto is_open = [](const Get& get) { return get.stage != Stage::kOver; };
  Backlog::Turn turn;
  // The batch sits out a failover whole. A job for each get would take fifty times the memory.
  for (uint32_t setbacks = 0, routes = 0;
       shard_ != nullptr && together && !shard_->view().stranded && std::ranges::any_of(gets_, is_open);) {
    // But on a slow link it may outlast one epoch after another, where its gets would end one by one.
    if (shard_->route() && shard_->route() != route_ && ++routes > kMostRoutes) break;
    route_ = shard_->route();
    if (route_ && co_await read_slots()) {
      co_await read_records();
      break;
    }
    co_await shard_->await_retry(route_.get(), setbacks);
    turn = co_await shard_->await_turn(route_.get(), begin_, gets_.size());
  }
  for (Get& get : gets_) {
    if (get.stage != Stage::kOver) hand_over(get, reading_records_ && get.stage == Stage::kFound);
  }
}

Task<bool> GetBatch::read_slots() {
  Link& home = route_->home().peer->link();
  shard_->start_confirming(route_, begin_, kLease);
  Signs signs;
  Round round(*this);
  ask_for_slots(round, home);
  shard_->read_ahead();
  shard_->read_signs(round, home, signs);
  co_await round;
  co_return shard_->home_shows_epoch(*route_, signs) && co_await shard_->confirm(route_, begin_, kLease);
}

// A ticket is a get's number, and for a bucket also which of its buckets it is.
void GetBatch::ask_for_slots(Round& round, Link& home) {
  const CopyLayout& layout = route_->layout;
  const auto count = static_cast<uint32_t>(gets_.size());
  for (uint32_t number = 0; number < count; ++number) {
    Get& get = gets_[number];
    if (get.stage == Stage::kOver) continue;
    get.stage = Stage::kSlot;
    get.index = 0;
    ++cluster_.stats().round_trips;
    uint64_t index = known_version(get).slot - 1;
    if (const Hint* hint = index < layout.slots() ? nullptr : cluster_.hints().find(get.hash))
      index = hint->index;
    if (index < layout.slots()) {
      get.index = static_cast<uint32_t>(index);
      round.read_in_place(home, route_->slot_address(get.index), kWordBytes, number);
      continue;
    }
    get.stage = Stage::kBuckets;
    for (uint32_t level = 0, ticket = number; level < layout.levels(); ++level) {
      for (const uint32_t start : layout.buckets(get.hash, level)) {
        round.read_in_place(home, route_->slot_address(start), kBucketSlots * kWordBytes, ticket);
        ticket += count;
      }
    }
  }
}

void GetBatch::on_reply(uint32_t ticket, const Buffer& buffer, Bytes bytes) {
  const auto count = static_cast<uint32_t>(gets_.size());
  Get& get = gets_[ticket % count];
  if (get.stage == Stage::kOver) return;
  if (reading_records_) {
    Fetched found;
    if (accept_record(*shard_, get.seen(), buffer, bytes, place_of(shard_->geometry(), get.slot), found))
      conclude(get, found);
  } else if (get.stage == Stage::kSlot) {
    see_slots(get, get.index, bytes);
  } else if (get.stage != Stage::kFound) {
    const uint32_t bucket = ticket / count;
    see_slots(get, route_->layout.buckets(get.hash, bucket / 2)[bucket % 2], bytes);
  }
}

void GetBatch::see_slots(Get& get, uint32_t first_index, Bytes words) {
  const Word mask = route_->home().mask;
  const auto count = static_cast<uint32_t>(words.size() / kWordBytes);
  const auto slot_at = [&](uint32_t i) { return Slot(load<Word>(&words[i * kWordBytes]) ^ mask); };
  for (uint32_t i = 0; i < count; ++i) {
    const Slot slot = slot_at(i);
    if (!may_hold(slot, get.hash) || !slot.intact()) continue;
    get.index = first_index + i;
    get.slot = slot;
    get.stage = Stage::kFound;
    return shard_->prefetch_segment(slot);
  }
  bool intact = true;
  uint64_t versions = 0;
  for (uint32_t i = 0; i < count; ++i) {
    intact &= slot_at(i).tells_key();
    versions += slot_at(i).version();
  }
  get.index += static_cast<uint32_t>(versions);
  if (!intact) get.stage = Stage::kDamaged;
}

Task<> GetBatch::read_records() {
  reading_records_ = true;
  Hints& hints = cluster_.hints();
  TaskGroup copies(cluster_.env());
  Round round(*this);
  for (Get& get : gets_) {
    if (get.stage == Stage::kOver) continue;
    if (get.stage == Stage::kBuckets) {
      // Giving up an index starts its versions afresh, as far as the sum can tell.
      const uint64_t state = (shard_->view().losses_accepted << 33) + get.index + 1;
      const tessera_version absence{.number = get.if_changed ? state : 0};
      end(get, {.status = kAbsent.status, .version = absence, .message = kAbsent.message});
    } else if (get.stage != Stage::kFound) {
      hints.forget(get.hash);
      hand_over(get, false);
    } else if (same(known_version(get), version_of(get.seen())) && !get.slot.expires()) {
      end(get, {.repeated = 1, .version = version_of(get.seen()), .message = ""});
    } else if (const Fetched* cached = hints.value(get.hash, get.seen())) {
      ++cluster_.stats().cache_hits;
      conclude(get, Fetched(*cached));
    } else if (const Spot spot = spot_of_whole(*shard_, *route_, get.slot);
               spot.link != nullptr && !hints.keeps_values()) {
      ++cluster_.stats().round_trips;
      round.read_in_place(*spot.link, spot.address, spot.length, static_cast<uint32_t>(&get - gets_.data()));
    } else {
      copies.spawn(read_copy(get));
    }
  }
  co_await round;
  co_await copies.join();
}

// For a record that lies in pieces, or that the cache may keep. It waits for no server but its own.
Task<> GetBatch::read_copy(Get& get) {
  RecordRead read;
  Round round;
  // If it cannot be read directly, its job starts at once, and its READs for decoding share this step.
  const bool started = read.start(round, *shard_, *route_, get.slot);
  cluster_.stats().round_trips += started ? 1 : 0;
  const bool answered = co_await round;
  if (get.stage == Stage::kOver) co_return;
  Fetched found;
  if (!answered || !read.finish(*shard_, get.seen(), found)) co_return hand_over(get, true);
  conclude(get, found);
}

void GetBatch::conclude(Get& get, const Fetched& found) {
  if (found.record.key != key_of(get) || is_expired(found.record, cluster_.env()))
    return hand_over(get, true);
  tessera_result result{.message = ""};
  answer_get(cluster_.hints(), get.hash, get.seen(), found, result);
  end(get, result, found.bytes);
}

void GetBatch::end(Get& get, const tessera_result& result, const Buffer& answer) {
  get.stage = Stage::kOver;
  cluster_.count_jobs(-1);
  for (const Get* next = &get;; next = &gets_[next->twin]) {
    results_.add(result, next->tag, begin_.time, answer, next->key_size);
    if (next->twin == 0) return;
  }
}

void GetBatch::hand_over(Get& get, bool with_lead) {
  get.stage = Stage::kOver;
  List<Submission> requests;
  for (const Get* next = &get;; next = &gets_[next->twin]) {
    auto* request = new Submission(TESSERA_GET, next->tag, key_of(get), {}, get.hash);
    request->submitted = begin_.time;
    request->deadline = begin_.time + (get.timeout_ms * 1ms);
    requests.push_back(*request);
    if (next->twin == 0) break;
  }
  owner_.go_alone(requests, begin_, with_lead ? Lead{route_, get.seen()} : Lead{});
}

Time GetBatch::expire(Time now) {
  Time next = Time::max();
  for (Get& get : gets_) {
    if (get.stage == Stage::kOver) continue;
    const Time deadline = begin_.time + (get.timeout_ms * 1ms);
    if (deadline <= now) end(get, {.status = kNoAnswer.status, .message = kNoAnswer.message});
    if (deadline > now) next = std::min(next, deadline);
  }
  return next;
}

}  // namespace tessera
