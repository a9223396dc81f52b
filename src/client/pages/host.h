// The requests that paging makes for itself. It lies above the engine, and knows it only through this class.
#pragma once

#include <map>

#include "client/collections.h"
#include "client/transaction/reading.h"
#include "collection/levels.h"

namespace tessera {

class Cluster;
class Engine;
class Shard;
class Syncs;

std::optional<collection::PagedHead> paged_head_in(const Reading& reading);

class PageHost {
 public:
  // A page, or why there is none. One that is absent or damaged is TESSERA_LOST.
  struct Fetch {
    Cause cause;
    std::shared_ptr<const collection::Page> page;
  };

  enum class Room : uint8_t { kUnlessFull, kAlways };

  PageHost(Engine& engine, Cluster& its_cluster, Syncs& syncs);

  // The bytes that these are given must last until they end.
  Task<Reading> read(Bytes key, Time deadline);
  // Both leave the page in the cache.
  Task<> fetch(Bytes name, collection::PageId id, Time deadline, Fetch& result);
  // It sets `failure` if it fails.
  Task<> put(Bytes name, std::shared_ptr<const collection::Page> page, int64_t expiry_ms, Cause& failure);
  // So does this, which reads the page even if the cache has it, and keeps nothing.
  Task<> look_for(Bytes name, collection::PageId id, Cause& failure);
  // It goes ahead of users' writes that wait for pages, and waits out any intent.
  Task<Cause> update(Bytes key, tessera_update_fn function, void* context, Room room = Room::kUnlessFull);
  // If the collection is archived, it waits until all that has been written of it is on disk.
  Task<bool> sync(Bytes name);

  // Pages that were lost when this client last read them. Most have only been merged away.
  bool has_missed_pages() const { return !missed_.empty(); }
  std::optional<collection::PageId> missed_page_of(const collection::PagedHead& head) const;

  // The two differ while the client's view is behind. A final refusal may rest only on the second.
  bool may_archive(Bytes name);
  bool is_archived(Bytes name);
  // The key's shard, if a server has shown that it has a later view. Otherwise null.
  const Shard* shard_with_old_view(Bytes name) const;
  // It is 0 unless pages may be unreadable, and then changes with the views. See Cluster::trouble().
  uint64_t trouble(Bytes name) const;
  // Ends any trouble that came only from connections which have broken.
  Task<> redial(Bytes name) const;
  // An estimate, on which only progress may rest.
  int64_t now_ms() const;
  Time usual_deadline() const;
  // No other client draws the same, nor does a copy of this process.
  Word new_id();

  Cluster& cluster;
  Env& env;
  const collection::Thresholds thresholds;
  const std::shared_ptr<collection::PageCache> cache;

 private:
  struct Flight {
    Signal landed;
    std::optional<Fetch> result;
  };

  Task<Fetch> read_page(std::string key, collection::PageId id);
  Task<> fly(std::string key, collection::PageId id, std::shared_ptr<Flight> flight);
  Task<Cause> write(std::unique_ptr<Submission> request, Time deadline);

  Engine& engine_;
  Syncs& syncs_;
  std::unordered_map<collection::PageId, std::shared_ptr<Flight>, collection::PageId::Hash> flights_;
  std::map<std::pair<uint64_t, uint64_t>, uint32_t> missed_;  // One for each level.
  Scope tasks_;
};

}  // namespace tessera
