#include "migrate/compare.h"

#include <map>
#include <mutex>
#include <thread>

#include "backup/crew.h"

namespace tessera::migrate {
namespace {

using namespace std::chrono_literals;

// A copy that lags by less than all these pauses together shows no difference.
constexpr int kSecondLooks = 12;
constexpr auto kBetweenLooks = 250ms;

size_t digest(const Value& value) {
  return std::hash<std::string>()(value.bytes) ^ (value.expires_at_ms * 8) ^ (value.type * 2) ^
         (value.present ? 1 : 0);
}

class Comparer {
 public:
  explicit Comparer(const Lanes::Connect& connect) : stores_(connect()), lanes_(connect) {}

  Comparison run() {
    backup::Progress progress("comparing", 0);
    lanes_.run(*stores_.source->scan(), std::bind_front(&Comparer::look_at, this), [&](size_t keys) {
      result_.keys += keys;
      progress.show(result_.keys, bytes_);
    });
    lanes_.run(*stores_.target->scan(), [this](Stores& stores, std::span<const std::string> keys) {
      return look_at(stores, stores.source->lacking(keys));
    });
    for (int look = 0; look < kSecondLooks && !suspects_.empty(); ++look) {
      std::this_thread::sleep_for(kBetweenLooks);
      Keys keys;
      for (const auto& [key, suspect] : suspects_) keys.push_back(key);
      lanes_.start(std::move(keys), std::bind_front(&Comparer::look_at, this));
      lanes_.finish();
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
    const std::vector<Value> ones = stores.source->read(keys);
    const std::vector<Value> others = stores.target->read(keys);
    const std::scoped_lock lock(mutex_);
    for (size_t i = 0; i < keys.size(); ++i) {
      bytes_ += ones[i].bytes.size();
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
  std::atomic<uint64_t> bytes_ = 0;
  std::mutex mutex_;  // Guards `suspects_` and `result_.skipped`.
  std::map<std::string, Suspect> suspects_;
  Comparison result_;
  Lanes lanes_;  // It is last, because its threads use the rest.
};

}  // namespace

Comparison compare(const Lanes::Connect& connect) { return Comparer(connect).run(); }

}  // namespace tessera::migrate
