#include "keeper/membership/traces.h"

#include "base/check.h"
#include "format/directory.h"

namespace tessera {

Task<Traces::Incarnations> Traces::servers_without(Env& env, ShardId shard) {
  std::shared_ptr<Search> search;
  {
    const std::scoped_lock lock(mutex_);
    if (!next_) next_ = std::make_shared<Search>();
    search = next_;
    search->without.try_emplace(shard);
  }
  while (!search->done) co_await sleep_for(env, 10ms);
  co_return search->without.at(shard);
}

bool Traces::is_wanted() const {
  const std::scoped_lock lock(mutex_);
  return next_ != nullptr;
}

Task<> Traces::search(Peers& peers, Spec spec, std::set<std::string> dead) {
  std::shared_ptr<Search> search;
  {
    const std::scoped_lock lock(mutex_);
    search = std::exchange(next_, nullptr);
  }
  if (!search) co_return;
  TaskGroup reads(peers.sender().env);
  for (const ServerSpec& server : spec.servers) {
    if (!dead.contains(server.address))
      reads.spawn(search_server(peers.at(server.address), spec.geometry, *search));
  }
  co_await reads.join();
  search->done = true;
}

// It reads the words by which Witnesses go.
Task<> Traces::search_server(Peer& peer, const Geometry& geometry, Search& search) {
  using Words = std::array<Word, 4>;
  const Directory directory(geometry);
  const std::shared_ptr<Link> link = peer.shared_link();
  std::map<ShardId, Words> found;
  Round round;
  for (const auto& [shard, servers] : search.without) {
    auto& [published, owner, promise, draft] = found[shard];
    round.read(*link, Directory::signs(shard), mutable_bytes_of(published));
    round.read(*link, directory.owner(shard), mutable_bytes_of(owner));
    round.read(*link, directory.promise(shard), mutable_bytes_of(promise));
    round.read(*link, directory.draft(shard), mutable_bytes_of(draft));
  }
  if (!co_await round) co_return;
  for (const auto& [shard, words] : found) {
    if (words == Words{} || TESSERA_MUTANT(overlook_traces))
      search.without.at(shard).emplace(peer.address(), link->welcome().incarnation);
  }
}

}  // namespace tessera
