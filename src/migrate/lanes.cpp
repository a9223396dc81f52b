#include "migrate/lanes.h"

#include <algorithm>

#include "backup/crew.h"

namespace tessera::migrate {
namespace {

constexpr size_t kLanes = 4;
constexpr size_t kPortionBytes = 4 << 20;
constexpr size_t kMostKeysInPortion = 512;

}  // namespace

Lanes::Lanes(const Connect& connect) {
  for (size_t i = 0; i < kLanes; ++i) lanes_.push_back({connect()});
}

void Lanes::start(Keys keys, const Work& work) {
  std::array<Keys, kLanes> shares;
  for (std::string& key : keys) shares[std::hash<std::string>()(key) % kLanes].push_back(std::move(key));
  for (size_t i = 0; i < kLanes; ++i) {
    Lane& lane = lanes_[i];
    if (lane.busy.valid()) lane.busy.get();
    if (shares[i].empty()) continue;
    lane.busy = std::async(std::launch::async,
                           [&lane, work, share = std::move(shares[i])] { lane.work_through(share, work); });
  }
}

void Lanes::finish() { start({}, {}); }

void Lanes::run(Scan& scan, const Work& work, const std::function<void(size_t)>& after_page) {
  while (std::optional<Keys> page = scan.next()) {
    const size_t keys = page->size();
    start(std::move(*page), work);
    if (after_page) after_page(keys);
  }
  finish();
}

void Lanes::Lane::work_through(std::span<const std::string> keys, const Work& work) {
  while (!keys.empty()) {
    backup::check_interruption();
    const std::span some = keys.first(std::min(keys.size(), portion));
    keys = keys.subspan(some.size());
    const size_t bytes = 1 + work(stores, some);
    portion =
        std::clamp<size_t>(some.size() * kPortionBytes / bytes, 1, std::min(2 * portion, kMostKeysInPortion));
  }
}

}  // namespace tessera::migrate
