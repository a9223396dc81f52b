// Finds the collections of which a backup has the head and lacks a page. A loss can leave such a head behind.
#pragma once

#include <map>
#include <mutex>

#include "backup/session.h"
#include "collection/head.h"

namespace tessera::backup {

class PageCensus {
 public:
  // Threads may call it at once.
  void note(Bytes key, Bytes value, uint8_t type);
  uint64_t pages() const { return pages_; }
  // It asks the cluster about each, since a head and its pages may have been noted at different times. It
  // throws a Failure if it finds any.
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
