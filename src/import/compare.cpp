#include "import/compare.h"

#include <map>
#include <mutex>
#include <thread>

namespace tessera::importer {
namespace {

using namespace std::chrono_literals;

// A copy that lags by less than all these pauses together shows no difference.
constexpr int kSecondLooks = 12;
constexpr auto kBetweenLooks = 250ms;

size_t digest(const Value& value) {
  return std::hash<std::string>()(value.bytes) ^ (value.expires_at_ms * 2) ^ (value.present ? 1 : 0);
}

class Comparer {
 public:
  explicit Comparer(const ValkeyAccess& valkey) : stores_{Valkey(valkey)}, workers_(valkey) {}

  Comparison run(const std::function<void(uint64_t)>& show_progress) {
    workers_.run(stores_.source.scan(), std::bind_front(&Comparer::look_at, this), [&](size_t keys) {
      result_.keys += keys;
      show_progress(result_.keys);
    });
    workers_.run(stores_.target.scan(), [this](Stores& stores, std::span<const std::string> keys) {
      return look_at(stores, stores.source.lacking(keys));
    });
    for (int look = 0; look < kSecondLooks && !suspects_.empty(); ++look) {
      std::this_thread::sleep_for(kBetweenLooks);
      Keys keys;
      for (const auto& [key, suspect] : suspects_) keys.push_back(key);
      workers_.start(std::move(keys), std::bind_front(&Comparer::look_at, this));
      workers_.finish();
    }
    for (const auto& [key, suspect] : suspects_)
      (suspect.changed ? result_.changing : result_.different).push_back(key);
    return result_;
  }

 private:
  struct Suspect {
    std::pair<size_t, size_t> digests;
    bool changed = false;
  };

  size_t look_at(Stores& stores, std::span<const std::string> keys) {
    const std::vector<Value> ones = stores.source.read(keys);
    const std::vector<Value> others = stores.target.read(keys);
    const std::scoped_lock lock(mutex_);
    for (size_t i = 0; i < keys.size(); ++i) {
      const bool skipped = !ones[i].present && !others[i].present && ones[i] != others[i];
      result_.skipped += skipped ? 1 : 0;
      if (skipped || ones[i] == others[i]) {
        suspects_.erase(keys[i]);
        continue;
      }
      const std::pair digests(digest(ones[i]), digest(others[i]));
      Suspect& suspect = suspects_.try_emplace(keys[i], digests).first->second;
      suspect.changed = suspect.changed || suspect.digests != digests;
    }
    return total_bytes(ones);
  }

  Stores stores_;
  std::mutex mutex_;  // Guards `suspects_` and `result_.skipped`.
  std::map<std::string, Suspect> suspects_;
  Comparison result_;
  Workers workers_;  // It is last, because its threads use the rest.
};

}  // namespace

Comparison compare(const ValkeyAccess& valkey, const std::function<void(uint64_t)>& show_progress) {
  return Comparer(valkey).run(show_progress);
}

}  // namespace tessera::importer
