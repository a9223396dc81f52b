// The mark in etcd which says that etcd has gone back. See kDoubtKey.
//
// A keeper of release 0.3 takes a spec that it cannot read for a lost one, and sets the mark again and again.
// So the mark has another key while etcd holds a spec of level 4.
#pragma once

#include "base/check.h"
#include "keeper/coordinator.h"

namespace tessera {

inline const char* doubt_key(uint32_t level) {
  return level < 4 || TESSERA_MUTANT(old_keeper_raises_doubt) ? "control/doubt" : kDoubtKey;
}

// `entries` are those under kControlPrefix. The value is empty if the key is absent.
inline Coordinator::Pair mark_in(const std::vector<Coordinator::Entry>& entries) {
  const auto value_at = [&](const std::string& key) {
    const auto found = std::ranges::find(entries, key, &Coordinator::Entry::key);
    return found != entries.end() ? found->value : std::string();
  };
  const auto spec = archive::decode<Spec>(value_at(kSpecKey));
  const std::string key = doubt_key(spec ? spec->level : kOldestLevel);
  return {key, value_at(key)};
}

inline Task<std::optional<Coordinator::Pair>> read_mark(Coordinator& coordinator) {
  const auto entries = co_await coordinator.list(kControlPrefix);
  co_return entries ? std::optional(mark_in(*entries)) : std::nullopt;
}

}  // namespace tessera
