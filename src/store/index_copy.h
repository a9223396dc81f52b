// A client's copy of the indexes, from which a lone get guesses where the record of a key that it has never
// seen lies. All of it may be stale: a guess only starts a READ early, and the key's fresh slot judges it.
//
// Each get that a fuller or newer copy would have helped pays for reading one page, so the copy is read
// as fast as it is missed. It is given up while it does not fit, or goes stale faster than that.
#pragma once

#include "store/index_page.h"
#include "store/shard.h"

namespace tessera {

class IndexCopy {
 public:
  explicit IndexCopy(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  std::optional<Slot> guess(const Shard& shard, const Route& route, KeyHash hash) const;

  // A get that asked for a guess has found its key in this slot.
  void note(const Shard& shard, const Route& route, Sighting found, std::optional<Slot> guess);

  // Reads a page in the background, if one is due. Call it behind a lookup, whose message it then shares.
  void read_ahead(Shard& shard, const std::shared_ptr<Route>& route);

 private:
  // Of one shard.
  struct Part {
    std::vector<IndexPage> pages;  // From the start of the index.
    uint64_t bytes = 0;
    uint64_t next_page = 0;
    bool due = false;
  };

  bool has_room(const Geometry& geometry, const Part& part) const;
  Task<> read_page(Shard& shard, std::shared_ptr<Route> route);
  void keep(const Shard& shard, const Route& route, IndexPage page);
  void give_up();

  uint64_t budget_bytes_;
  std::vector<Part> parts_;  // Empty while there is no copy.
  uint64_t misses_ = 0;      // Since there has been none.
  uint64_t rest_ = 0;        // Misses that it waits for beyond the usual, because the last was given up.
  uint32_t judged_ = 0;      // Recent gets of keys whose page was there,
  uint32_t stale_ = 0;       // and those of them that it did not help.
  bool reading_ = false;
  Scope tasks_;
};

}  // namespace tessera
