#include "gateway/resends.h"

#include <algorithm>
#include <bit>

#include "gateway/command/command_list.h"

namespace tessera::gateway {
namespace {

// Clients send a command again within a second or two of giving up on it.
constexpr Duration kRememberedFor = 5s;
// These bound the memory and the search.
constexpr size_t kMaxHashes = size_t{1} << 20;
constexpr size_t kMaxTrails = 1024;
// The start of a long word tells it from others well enough, and costs little.
constexpr size_t kHashedBytes = 256;

}  // namespace

void Fingerprint::add(const Call& call) {
  if (!call.command->has(Command::kWrites)) return;
  writes = true;
  accumulates |= call.command->has(Command::kAccumulates);
  const auto mix = [this](Bytes word) {
    hash = std::rotl(hash, 7) * 31 + std::hash<Bytes>()(word.substr(0, kHashedBytes)) + word.size();
  };
  mix(call.command->name);
  for (size_t i = 0; i < call.args.size(); ++i) mix(call.args[i]);
}

void AbandonedTrails::add(Trail trail, Time now) {
  const std::scoped_lock lock(mutex_);
  hashes_ += trail.size();
  entries_.push_back({std::move(trail), now});
  while (hashes_ > kMaxHashes || entries_.size() > kMaxTrails) drop_oldest();
}

Trail AbandonedTrails::take(uint64_t first, Time now) {
  if (hashes_ == 0) return {};
  const std::scoped_lock lock(mutex_);
  while (!entries_.empty() && now - entries_.front().abandoned_at > kRememberedFor) drop_oldest();
  const auto found =
      std::ranges::find(entries_, first, [](const Entry& entry) { return entry.trail.front(); });
  if (found == entries_.end()) return {};
  Trail trail = std::move(found->trail);
  entries_.erase(found);
  hashes_ -= trail.size();
  return trail;
}

void AbandonedTrails::drop_oldest() {
  hashes_ -= entries_.front().trail.size();
  entries_.pop_front();
}

bool Resends::is_repeat(const Fingerprint& write, Time now) {
  if (!write.writes) return false;
  if (expected_.empty() || expected_.back() != write.hash || now > expected_until_) {
    expected_ = abandoned_.take(write.hash, now);
    std::ranges::reverse(expected_);
    expected_until_ = now + kRememberedFor;
  }
  return !expected_.empty();
}

void Resends::note(const Fingerprint& write) {
  if (!write.writes) return;
  if (!expected_.empty()) expected_.pop_back();
  if (expected_.empty()) expected_ = Trail();
  if (begun_.size() < kMaxHashes) begun_.push_back(write.hash);
  accumulates_ |= write.accumulates;
}

void Resends::start_pipeline() {
  begun_ = Trail();
  accumulates_ = false;
}

void Resends::abandon(Time now) {
  // A client is better served by repeating writes such as SET than by an error.
  if (accumulates_) abandoned_.add(std::exchange(begun_, {}), now);
  start_pipeline();
}

}  // namespace tessera::gateway
