#include "store/scan.h"
#include "store/write.h"

namespace tessera {
namespace {

constexpr uint64_t kPageBytes = 2 * kMiB;
constexpr uint64_t kMostSlots = 16384;
constexpr uint64_t kStartBytes = kRecordHeaderBytes + kMaxKeyBytes;

struct Item {
  Sighting seen;
  RecordRead read;
  Fetched fetched;
  Fetch result = Fetch::kFound;
  bool key_only = false;  // Only the start of the record is read.
};

bool finish_read(const Shard& shard, Item& item) {
  if (!item.key_only) return item.read.finish(shard, item.seen, item.fetched);
  const Bytes key = RecordCodec::peek_key(item.read.bytes());
  const KeyHash hash(key, shard.geometry().hash_seed);
  item.fetched = {item.read.buffer(), {.key = key}};
  return may_hold(item.seen.slot, hash) && RecordCodec::starts_plain(item.read.bytes(), item.seen, key, hash);
}

// Gets whatever the slot holds by now, for a record that could not simply be read.
Task<> settle(Shard& shard, std::shared_ptr<Route> route, Job& job, Item& item) {
  while (item.seen.slot.full() && !job.abandoned()) {
    item.result = co_await fetch(shard, route, job, item.seen, item.fetched);
    if (item.result == Fetch::kTrouble) co_return;
    if (item.result == Fetch::kFound) {
      if (!item.fetched.record.expired(shard.cluster().env().wall_ms())) co_return;
      if (!co_await reap(shard, job, item.fetched.record.key)) break;
    }
    Link& home = route->home().peer->link();
    Word word;
    Signs signs;
    Round round;
    round.read(home, route->slot_address(item.seen.index), mutable_bytes_of(word));
    shard.read_signs(round, home, signs);
    co_await round;
    if (!shard.home_shows_epoch(*route, signs) || !route->loaded(word).intact()) break;
    item.seen.slot = route->loaded(word);
  }
  item.result = item.seen.slot.full() ? Fetch::kTrouble : Fetch::kFound;
}

// Reads the page that starts at slot `next`, and moves `next` past it.
Task<bool> read_page(Shard& shard, std::shared_ptr<Route> route, Job& job, uint32_t count, bool with_values,
                     uint64_t& next, std::vector<Item>& items) {
  Link& home = route->home().peer->link();
  const uint64_t first = std::min(next, route->layout.slots());
  std::vector<Word> words(std::min({route->layout.slots() - first, uint64_t{count} * 8, kMostSlots}));
  Signs signs;
  Round listing;
  route->layout.for_each_part(route->home().copy, route->layout.slot(first), words.size() * kWordBytes,
                              [&](uint64_t at, uint64_t offset, uint64_t length) {
                                listing.read(home, at, mutable_bytes_in(words).subspan(offset, length));
                              });
  shard.read_signs(listing, home, signs);
  co_await listing;
  if (!shard.home_shows_epoch(*route, signs)) co_return false;
  shard.start_confirming(route, job.begin, Shard::Trust::kLease);

  uint64_t end = first;
  for (uint64_t bytes = 0; end < first + words.size() && items.size() < count && bytes < kPageBytes; ++end) {
    const Slot slot = route->loaded(words[end - first]);
    if (!slot.intact()) {
      shard.call_keeper(*route, Call::kScrub);
      job.delay = kDamagedIndex;
      co_return false;
    }
    if (!slot.full()) continue;
    const bool key_only = !with_values && !slot.expires() && slot.length() > kStartBytes;
    items.push_back({.seen = {static_cast<uint32_t>(end), slot}, .key_only = key_only});
    // Its start may not say enough, so it still counts for something.
    bytes += key_only ? slot.length() / 32 : slot.length();
  }

  Round reading;
  for (Item& item : items) {
    item.read.start(reading, shard, *route, item.seen.slot,
                    item.key_only ? kStartBytes : item.seen.slot.length());
  }
  shard.cluster().stats().round_trips += 2;
  const bool answered = co_await reading;
  const int64_t wall_ms = shard.cluster().env().wall_ms();
  TaskGroup stragglers(shard.cluster().env());
  for (Item& item : items) {
    if (!answered || !finish_read(shard, item) || item.fetched.record.expired(wall_ms)) {
      stragglers.spawn(settle(shard, route, job, item));
    }
  }
  co_await stragglers.join();
  if (std::ranges::find(items, Fetch::kTrouble, &Item::result) != items.end()) co_return false;
  if (!co_await shard.confirm(route, job.begin, Shard::Trust::kLease)) co_return false;
  next = end < route->layout.slots() ? end : uint64_t{1} << 32;
  co_return true;
}

}  // namespace

Task<Cause> scan(Shard& shard, Job& job) {
  std::vector<Item> items;
  uint64_t next = low_bits(job.requests.front().page->cursor, 32);
  const uint32_t count = job.requests.front().page->count;
  const bool with_values = job.requests.front().page->with_values;
  for (;;) {
    items.clear();
    const std::shared_ptr<Route> route = shard.route();
    const bool read = route && co_await read_page(shard, route, job, count, with_values, next, items);
    if (job.abandoned()) co_return job.delay;
    if (read) break;
    if (!co_await ride_out(shard, route.get(), job)) co_return job.delay;
  }

  Submission& request = job.requests.front();
  ScanPage& page = *request.page;
  for (const Item& item : items) {
    const Record& record = item.fetched.record;
    if (!item.seen.slot.full() || record.ghost || !record.key.starts_with(job.key)) continue;
    const Bytes value = page.with_values ? record.value : Bytes();
    page.entries.push_back(
        {{record.key.data(), record.key.size()}, {value.data(), value.size()}, record.expires_at_ms});
    page.records.push_back(item.fetched.bytes);
  }
  const uint64_t cursor = (uint64_t{shard.view().shard} << 32) + next;
  request.result.cursor = cursor_shard(cursor) < shard.geometry().shards ? cursor : 0;
  request.result.entries = page.entries.data();
  request.result.entry_count = page.entries.size();
  co_return Cause{};
}

}  // namespace tessera
