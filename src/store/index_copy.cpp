#include "store/index_copy.h"

#include "base/check.h"

namespace tessera {
namespace {

// 64 KiB. Reading them costs about as much time as the round trip that a miss loses.
constexpr uint64_t kPageSlots = 4096;
// A client shows that it will last long enough to gain by a copy: it first misses this often, and once for
// every so many pages that there are to read.
constexpr uint64_t kLeastMisses = 16;
constexpr uint64_t kPagesPerEarlyMiss = 4;
// A copy that can hold less than one part in so many of the index is not worth its memory.
constexpr uint64_t kLeastShare = 8;
// A wrong guess costs a message and a page, so two right ones must pay for it.
constexpr uint32_t kJudgedAtOnce = 256;
constexpr uint32_t kMostStale = kJudgedAtOnce / 3;
// So attempts that fail add a few hundred bytes to a get, on average.
constexpr uint64_t kRestPerPage = 128;
constexpr size_t kEntriesAtOnce = 64;

uint64_t page_slots(const Geometry& geometry) { return std::min(kPageSlots, geometry.first_level_slots); }

uint64_t pages_of(const Shard& shard, const Route& route) {
  return divide_up(route.layout.slots(), page_slots(shard.geometry()));
}

std::vector<uint32_t> unknown_segments(const Shard& shard, const IndexPage& page) {
  std::vector<uint32_t> ids;
  page.for_each_address([&](uint64_t address) {
    const uint32_t id = segment_place(shard.geometry(), address).id;
    if (shard.segment(id) == nullptr && ids.size() < kEntriesAtOnce && std::ranges::count(ids, id) == 0)
      ids.push_back(id);
  });
  return ids;
}

Task<> learn_segments(Shard& shard, const Route& route, std::vector<uint32_t> ids) {
  if (ids.empty()) co_return;
  std::vector<std::string> entries(ids.size());
  Signs signs;
  Round round;
  for (size_t i = 0; i < ids.size(); ++i) shard.read_entry(round, route, ids[i], entries[i]);
  shard.read_signs(round, route.home().peer->link(), signs);
  co_await round;
  if (!shard.shows_epoch(route, signs)) co_return;
  for (const std::string& entry : entries) shard.remember(entry);
}

}  // namespace

std::optional<Slot> IndexCopy::guess(const Shard& shard, const Route& route, KeyHash hash) const {
  if (parts_.empty()) return std::nullopt;
  const std::vector<IndexPage>& pages = parts_[shard.view().shard].pages;
  const uint64_t slots = page_slots(shard.geometry());
  for (uint32_t level = 0; level < route.layout.levels(); ++level) {
    for (const uint32_t start : route.layout.buckets(hash, level)) {
      if (start / slots >= pages.size()) continue;
      if (const auto slot = pages[start / slots].find(start % slots / kBucketSlots, hash.fingerprint()))
        return slot;
    }
  }
  return std::nullopt;
}

void IndexCopy::note(const Shard& shard, const Route& route, Sighting found, std::optional<Slot> guess) {
  const Geometry& geometry = shard.geometry();
  const bool could_know = IndexPage::keeps(geometry, found.slot);
  if (!guess && !could_know) return;
  if (parts_.empty()) {
    const uint64_t early_misses = pages_of(shard, route) * geometry.shards / kPagesPerEarlyMiss;
    if (++misses_ < rest_ + std::max(kLeastMisses, early_misses) || !has_room(geometry, {})) return;
    parts_.resize(geometry.shards);
  }
  Part& part = parts_[shard.view().shard];
  if (found.index / page_slots(geometry) >= part.pages.size()) {
    part.due = part.due || (could_know && has_room(geometry, part));
    return;
  }
  if (guess && guess->address() == found.slot.address()) {
    TESSERA_PROBE("place of a record guessed");
  } else {
    TESSERA_PROBE("copy of the index is behind");
    part.due = part.due || could_know;
    if (++stale_ > kMostStale) {
      TESSERA_PROBE("copy of the index is too stale");
      return give_up();
    }
  }
  if (++judged_ == kJudgedAtOnce) judged_ = stale_ = 0;
}

void IndexCopy::read_ahead(Shard& shard, const std::shared_ptr<Route>& route) {
  if (!parts_.empty() && !reading_ && std::exchange(parts_[shard.view().shard].due, false))
    tasks_.spawn(read_page(shard, route));
}

bool IndexCopy::has_room(const Geometry& geometry, const Part& part) const {
  return part.bytes + IndexPage::most_bytes(page_slots(geometry)) <= budget_bytes_ / geometry.shards;
}

// No epoch is read behind the page. One from a home that has been replaced only makes for wrong guesses.
Task<> IndexCopy::read_page(Shard& shard, std::shared_ptr<Route> route) {
  const uint64_t slots = page_slots(shard.geometry());
  uint64_t& number = parts_[shard.view().shard].next_page;
  if (number >= pages_of(shard, *route)) number = 0;
  const uint64_t first = number * slots;
  PooledVector<Word> words(std::min(slots, route->layout.slots() - first));
  const MutableBytes into = mutable_bytes_in(std::span(words));
  Link& home = route->home().peer->link();
  Round round;
  route->layout.for_each_part(route->home().copy, route->layout.slot(first), into.size(),
                              [&](uint64_t at, uint64_t offset, uint64_t length) {
                                round.read(home, at, into.subspan(offset, length));
                              });
  reading_ = true;
  if (co_await round && !parts_.empty()) {
    IndexPage page(shard.geometry(), words, route->home().mask);
    std::vector<uint32_t> segments = unknown_segments(shard, page);
    keep(shard, *route, std::move(page));
    if (!parts_.empty()) co_await learn_segments(shard, *route, std::move(segments));
  }
  reading_ = false;
}

void IndexCopy::keep(const Shard& shard, const Route& route, IndexPage page) {
  Part& part = parts_[shard.view().shard];
  part.bytes += page.bytes();
  if (part.next_page < part.pages.size()) {
    part.bytes -= std::exchange(part.pages[part.next_page], std::move(page)).bytes();
  } else {
    part.pages.push_back(std::move(page));
  }
  const uint64_t share = budget_bytes_ / shard.geometry().shards;
  if (part.bytes / part.pages.size() * pages_of(shard, route) / kLeastShare > share) {
    TESSERA_PROBE("index is too large to copy");
    return give_up();
  }
  for (; part.bytes > share; part.pages.pop_back()) part.bytes -= part.pages.back().bytes();
  if (++part.next_page >= part.pages.size() + (has_room(shard.geometry(), part) ? 1 : 0)) part.next_page = 0;
}

void IndexCopy::give_up() {
  uint64_t pages = stale_;
  for (const Part& part : parts_) pages += part.pages.size();
  rest_ = pages * kRestPerPage;
  misses_ = judged_ = stale_ = 0;
  parts_.clear();
}

}  // namespace tessera
