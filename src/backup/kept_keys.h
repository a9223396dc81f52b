// What a restore that keeps existing keys does with a collection's pages, which may come long before their
// head. Those of a head that it will not write would only take room. So it settles each such key when it
// first meets it.
#pragma once

#include <map>
#include <mutex>

#include "backup/session.h"

namespace tessera::backup {

class KeptKeys {
 public:
  // The levels that the cluster's key names, if it stays. Nothing if it is to be restored.
  using Levels = std::optional<std::vector<Word>>;

  explicit KeptKeys(const ClientSettings& settings);

  // Threads may call it at once, each with a session of its own, which this opens.
  const Levels& find(Bytes name, std::optional<Session>& session);

 private:
  ClientSettings settings_;  // Of a plain client, which tells a lost key from an absent one.
  bool keeps_absence_;
  std::mutex mutex_;
  std::map<std::string, Levels, std::less<>> known_;
};

}  // namespace tessera::backup
