#include "keeper/compaction/orphans.h"

#include "base/check.h"
#include "client/store.h"
#include "format/page_key.h"
#include "keeper/compaction/own_client.h"

namespace tessera {
namespace {

constexpr Duration kBetweenRounds = 15s;
// These keep a round to some thousand gets a second.
constexpr size_t kAtOnce = 64;
constexpr Duration kBetweenBatches = 20ms;
constexpr uint64_t kMostBytes = 16 * kMiB;
constexpr uint64_t kBytesOfALevel = 160;

}  // namespace

void Orphans::note(Bytes page_key) {
  if (bytes_ >= kMostBytes || TESSERA_MUTANT(keeper_forgets_pages)) return;
  const HiddenKeyTail tail = tail_of(page_key);
  add(name_in(page_key), tail.id, {&tail.number, 1});
  if (running_.empty()) running_.spawn(keep_sweeping());
}

void Orphans::add(Bytes name, Word level, std::span<const uint32_t> pages) {
  auto collection = noted_.find(name);
  if (collection == noted_.end()) collection = noted_.try_emplace(std::string(name)).first;
  SuspectLevels& levels = collection->second;
  // A busy collection has had thousands since the last round. A second entry for one does no harm.
  const auto recent = std::span(levels).last(std::min<size_t>(levels.size(), kAtOnce));
  const auto found = std::ranges::find(recent, level, &SuspectLevel::id);
  SuspectLevel& suspect = found != recent.end() ? *found : levels.emplace_back(level);
  bytes_ += (suspect.pages.empty() ? kBytesOfALevel + name.size() : 0) + pages.size_bytes();
  suspect.pages.insert(suspect.pages.end(), pages.begin(), pages.end());
}

Task<> Orphans::keep_sweeping() {
  while (!noted_.empty()) {
    co_await sleep_for(owner_.env(), kBetweenRounds);
    Collections collections = std::exchange(noted_, {});
    bytes_ = 0;
    co_await sweep(collections);
    for (const auto& [name, levels] : collections) {
      for (const SuspectLevel& level : levels) add(name, level.id, level.pages);
    }
  }
}

Task<> Orphans::sweep(Collections& collections) {
  TESSERA_PROBE("keeper swept pages");
  Store client(owner_.env(), own_client_settings(owner_));
  if ((co_await client.open()).status != TESSERA_OK) co_return;
  for (auto next = collections.begin(); next != collections.end();) {
    TaskGroup sweeps(owner_.env());
    for (size_t count = 0; count < kAtOnce && next != collections.end(); ++count, ++next) {
      for (auto& [id, pages, dropped] : next->second) {
        std::ranges::sort(pages);
        pages.erase(std::ranges::unique(pages).begin(), pages.end());
      }
      sweeps.spawn(client.sweep_pages(next->first, next->second));
    }
    co_await sweeps.join();
    co_await sleep_for(owner_.env(), kBetweenBatches);
  }
  client.leave();
  co_await sleep_for(owner_.env(), 10ms);
}

}  // namespace tessera
