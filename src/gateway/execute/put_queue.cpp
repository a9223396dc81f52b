#include "gateway/execute/put_queue.h"

#include <algorithm>

#include "tessera/tessera.hpp"

namespace tessera::gateway {
namespace {

constexpr size_t kTableEntries = size_t{1} << 22;
// Threads work side by side only if there are several groups. So past this many keys, a group takes only runs
// that would have to wait for it.
constexpr size_t kGroupKeys = 384;
constexpr size_t kMostPuts = TESSERA_MAX_TRANSACTION_KEYS;
constexpr size_t kMostBytes = TESSERA_MAX_TRANSACTION_KEY_BYTES;
// After this, no later run may overtake it.
constexpr unsigned kMostPassedOver = 16;

}  // namespace

PutRun::PutRun(std::span<const tessera_request> steps, Time now) : since(now) {
  puts.reserve(steps.size());
  for (const tessera_request& step : steps) {
    words.add(view_of(step.key));
    words.add(view_of(step.value));
    puts.push_back(
        {static_cast<uint32_t>(std::hash<Bytes>()(view_of(step.key)) % kTableEntries), step.expiry_ms});
  }
}

void PutQueue::add(std::shared_ptr<PutRun> run) {
  const std::scoped_lock lock(mutex_);
  keys_.resize(kTableEntries);
  waiting_.push_back(std::move(run));
}

PutGroup PutQueue::take() {
  const std::scoped_lock lock(mutex_);
  PutGroup group;
  size_t keys = 0;
  size_t puts = 0;
  size_t bytes = 0;
  size_t overtaken = 0;
  for (size_t i = 0; i < waiting_.size(); ++i) {
    const PutRun& run = *waiting_[i];
    if (count(run, Key::kHeld) > 0) {
      if (run.passed_over >= kMostPassedOver) break;
      continue;
    }
    const size_t fresh = count(run, Key::kFree);
    if (keys >= kGroupKeys && fresh == run.puts.size()) continue;
    keys += fresh;
    puts += run.puts.size();
    bytes += run.words.bytes();
    if ((puts > kMostPuts || bytes > kMostBytes) && !group.empty()) break;
    mark(run, Key::kChosen);
    overtaken = i - group.size();
    group.push_back(std::move(waiting_[i]));
  }
  std::erase(waiting_, nullptr);
  for (size_t i = 0; i < overtaken; ++i) ++waiting_[i]->passed_over;
  for (const std::shared_ptr<PutRun>& run : group) mark(*run, Key::kHeld);
  return group;
}

void PutQueue::release(const PutGroup& group) {
  const std::scoped_lock lock(mutex_);
  for (const std::shared_ptr<PutRun>& run : group) mark(*run, Key::kFree);
}

size_t PutQueue::count(const PutRun& run, Key state) const {
  return std::ranges::count(run.puts, state, [&](const PutRun::Put& put) { return keys_[put.entry]; });
}

void PutQueue::mark(const PutRun& run, Key state) {
  for (const PutRun::Put& put : run.puts) keys_[put.entry] = state;
}

}  // namespace tessera::gateway
