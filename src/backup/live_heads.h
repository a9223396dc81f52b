// Finds the collections of which a scan of the cluster has the head and lacks a page. A loss can leave such a
// head behind.
#pragma once

#include <map>
#include <mutex>

#include "backup/session.h"
#include "backup/terms.h"
#include "collection/head.h"

namespace tessera::backup {

class LiveHeads {
 public:
  // Threads may call it at once.
  void note(Bytes key, Bytes value, uint8_t type);
  void forget(const std::string& name) { heads_.erase(name); }
  // It asks the cluster about each, since a head and its pages may have been noted at different times.
  LostHeads find_lost(const ClientSettings& settings);

 private:
  std::mutex mutex_;
  std::map<std::string, std::vector<collection::Level>, std::less<>> heads_;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<bool>> levels_;
};

}  // namespace tessera::backup
