// The requests that paging makes for itself. It lies above the engine, and knows it only through this class.
#pragma once

#include "client/collections.h"
#include "client/transaction/reading.h"
#include "collection/levels.h"

namespace tessera {

class Cluster;
class Engine;
class Syncs;

class PageHost {
 public:
  // A page, or why there is none. One that is absent or damaged is TESSERA_LOST.
  struct Fetch {
    Cause cause;
    std::shared_ptr<const collection::Page> page;
  };

  PageHost(Engine& engine, Cluster& its_cluster, Syncs& syncs);

  // The bytes that these are given must last until they end.
  Task<Reading> read(Bytes key, Time deadline);
  // Both leave the page in the cache.
  Task<> fetch(Bytes name, collection::PageId id, Time deadline, Fetch& result);
  // It sets `failure` if it fails.
  Task<> put(Bytes name, std::shared_ptr<const collection::Page> page, int64_t expiry_ms, Cause& failure);
  // It goes ahead of users' writes that wait for pages, and waits out any intent.
  Task<Cause> update(Bytes key, tessera_update_fn function, void* context);
  // If the collection is archived, it waits until all that has been written of it is on disk.
  Task<bool> sync(Bytes name);

  bool may_archive(Bytes name);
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

  Task<> fly(std::string key, collection::PageId id, std::shared_ptr<Flight> flight);
  Task<Cause> write(std::unique_ptr<Submission> request, Time deadline);

  Engine& engine_;
  Syncs& syncs_;
  std::unordered_map<collection::PageId, std::shared_ptr<Flight>, collection::PageId::Hash> flights_;
  Scope tasks_;
};

}  // namespace tessera
