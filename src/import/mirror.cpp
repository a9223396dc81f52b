#include "import/mirror.h"

#include "backup/crew.h"

namespace tessera::importer {
namespace {

using backup::Clock;
using namespace std::chrono_literals;

// A cutover needs the source to go unwritten for this long. That shows an application that was forgotten.
constexpr auto kQuietTime = 100ms;
constexpr auto kLongestDrain = 5s;
constexpr auto kSweepSlice = 200ms;

}  // namespace

Mirror::Mirror(const ValkeyAccess& valkey)
    : stores_{Valkey(valkey)},
      expected_(stores_.source.count()),
      began_empty_(stores_.target.is_empty()),
      sweep_(began_empty_ ? nullptr : stores_.target.scan()),
      feed_(stores_.source),
      workers_(valkey) {}

bool Mirror::step() {
  ValkeyFeed::News news = feed_.poll();
  if (!news.keys.empty()) workers_.start(std::move(news.keys), std::bind_front(&Mirror::copy, this));
  if (!news.complete) return false;
  // A poll takes a while, so the sweep gets more than one page for each.
  for (const Clock::time_point end = Clock::now() + kSweepSlice; sweep_ && Clock::now() < end;) {
    std::optional<Keys> page = sweep_();
    if (!page) sweep_ = nullptr;
    workers_.start(std::move(page).value_or(Keys()), std::bind_front(&Mirror::delete_strays, this));
  }
  if (sweep_) return false;
  workers_.finish();
  return in_step_ = true;
}

std::map<std::string, std::string> Mirror::obstacles() const {
  const std::scoped_lock lock(mutex_);
  return obstacles_;
}

size_t Mirror::copy(Stores& stores, std::span<const std::string> keys) {
  std::vector<Value> values = stores.source.read(keys);
  const bool is_first_copy = began_empty_ && !in_step_;
  const std::vector<Value> held = is_first_copy ? std::vector<Value>(keys.size()) : stores.target.read(keys);
  const size_t bytes = total_bytes(values) + total_bytes(held);
  {
    const std::scoped_lock lock(mutex_);
    for (size_t i = 0; i < keys.size(); ++i) {
      obstacles_.erase(keys[i]);
      if (!values[i].obstacle.empty()) obstacles_[keys[i]] = values[i].obstacle;
    }
  }
  Keys different;
  std::vector<Value> new_values;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!is_first_copy && (values[i].present ? values[i] == held[i] : !held[i].present)) continue;
    if (values[i].present || held[i].expires_at_ms == 0) ++changes_;
    different.push_back(keys[i]);
    new_values.push_back(std::move(values[i]));
  }
  stores.target.write(different, new_values);
  checked_ += keys.size();
  written_ += different.size();
  return bytes;
}

size_t Mirror::delete_strays(Stores& stores, std::span<const std::string> keys) {
  return copy(stores, stores.source.lacking(keys));
}

std::optional<std::string> Mirror::drain() {
  if (!in_step_) return "the first copy has not ended";
  std::optional<Clock::time_point> quiet_since;
  for (const Clock::time_point end = Clock::now() + kLongestDrain; Clock::now() < end;) {
    const Clock::time_point began = Clock::now();
    if (!step()) continue;
    if (!quiet_since) {
      quiet_since = Clock::now();
      changes_ = 0;
    } else if (changes_ > 0) {
      return "the source is still being written. Stop its writers first";
    } else if (began - *quiet_since >= kQuietTime) {
      return std::nullopt;
    }
  }
  return "the copy has fallen behind";
}

}  // namespace tessera::importer
