#include "import/workers.h"

#include <algorithm>

#include "backup/crew.h"

namespace tessera::importer {
namespace {

constexpr size_t kWorkers = 4;
constexpr size_t kPortionBytes = 4 << 20;
constexpr size_t kMostKeysInPortion = 512;

}  // namespace

Workers::Workers(const ValkeyAccess& valkey) {
  for (size_t i = 0; i < kWorkers; ++i) workers_.emplace_back(valkey);
}

void Workers::start(Keys keys, const Work& work) {
  std::array<Keys, kWorkers> shares;
  for (std::string& key : keys) shares[std::hash<std::string>()(key) % kWorkers].push_back(std::move(key));
  for (size_t i = 0; i < kWorkers; ++i) {
    Worker& worker = workers_[i];
    if (worker.busy.valid()) worker.busy.get();
    if (shares[i].empty()) continue;
    worker.busy = std::async(std::launch::async, [&worker, work, share = std::move(shares[i])] {
      worker.work_through(share, work);
    });
  }
}

void Workers::finish() { start({}, {}); }

void Workers::run(const Walk& walk, const Work& work, const std::function<void(size_t)>& after_page) {
  while (std::optional<Keys> page = walk()) {
    const size_t keys = page->size();
    start(std::move(*page), work);
    if (after_page) after_page(keys);
  }
  finish();
}

void Workers::Worker::work_through(std::span<const std::string> keys, const Work& work) {
  while (!keys.empty()) {
    backup::check_interruption();
    const std::span some = keys.first(std::min(keys.size(), portion));
    keys = keys.subspan(some.size());
    const size_t bytes = 1 + work(stores, some);
    portion =
        std::clamp<size_t>(some.size() * kPortionBytes / bytes, 1, std::min(2 * portion, kMostKeysInPortion));
  }
}

}  // namespace tessera::importer
