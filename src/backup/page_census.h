// Finds the collections of which a backup or a scan has the head and lacks a page. A loss can leave such a
// head behind.
#pragma once

#include <map>
#include <mutex>

#include "backup/session.h"
#include "collection/head.h"

namespace tessera::backup {

// By name, the version of each head that names a lost page.
using LostHeads = std::map<std::string, tessera_version, std::less<>>;

class PageCensus {
 public:
  // Threads may call it at once.
  void note(Bytes key, Bytes value, uint8_t type);
  uint64_t pages() const { return pages_; }
  // It asks the cluster about each, since a head and its pages may have been noted at different times.
  LostHeads find_lost(const ClientSettings& settings);
  // It throws a Failure if there are any.
  void refuse_lost_pages(const ClientSettings& settings);

 private:
  std::mutex mutex_;
  std::map<std::string, std::vector<collection::Level>, std::less<>> heads_;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<bool>> levels_;
  uint64_t pages_ = 0;
};

// Throws the Failure that names them, unless there are none.
void refuse_lost_collections(std::vector<std::string> names);

}  // namespace tessera::backup
