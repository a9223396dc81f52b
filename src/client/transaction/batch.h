// How transactions use the single-key engine: they start gets or writes side by side, and wait for them all.
#pragma once

#include <list>
#include <map>

#include "base/check.h"
#include "client/engine/engine.h"
#include "client/transaction/pace.h"
#include "client/transaction/patience.h"
#include "client/transaction/role.h"

namespace tessera {

class Transaction;

// What all of a client's transactions share.
struct Host {
  Engine& engine;
  Cluster& cluster;
  Env& env = cluster.env();
  Patience patience;
  Pace pace{env};
  uint64_t submitted = 0;                                      // How many transactions have been.
  std::map<uint64_t, std::list<Transaction*>> snapshot_lines;  // By a hash of their keys. See snapshots.cpp.

  // An estimate, on which only progress may rest.
  int64_t time_ms(Time at) const { return cluster.peers().sender().cluster_ms(at); }
  KeyHash hash_of(Bytes key) const { return {key, cluster.geometry().hash_seed}; }
  // A key may move, so use these two at once.
  ShardId shard_number(KeyHash key) const { return cluster.shard_of(key); }
  Shard* shard_of(KeyHash key) const { return cluster.shard(shard_number(key)); }
  // Looks for a newer view of the key's shard, and waits a little.
  Task<> await_view(KeyHash key) const {
    const Shard* shard = shard_of(key);
    if (shard == nullptr) co_return co_await cluster.await_missing_shard();
    cluster.look_for_views(*shard);
    co_await sleep_for(env, 1ms);
  }
  // Whether the client has the latest view of the key's shard that any copy has shown it.
  bool knows_view(KeyHash key) const {
    const Shard* shard = shard_of(key);
    return shard != nullptr && !shard->view_is_behind();
  }
  // Waits until it does.
  Task<bool> catch_up(KeyHash key, Time deadline) const {
    while (!knows_view(key) && env.now() < deadline) co_await await_view(key);
    co_return knows_view(key);
  }

  std::unique_ptr<Submission> make_write(Bytes key, tessera_op op = TESSERA_TRANSACTION,
                                         Bytes value = {}) const {
    return std::make_unique<Submission>(op, 0, Record{.key = key, .value = value}, hash_of(key));
  }
};

// It must be awaited before it is destroyed, unless the engine is being destroyed too.
template <class Each>
class Batch {
 public:
  // It takes at most `most` requests.
  Batch(Host& host, Time deadline, size_t most = 1)
      : host_(host), began_(host.env.now()), deadline_(deadline), countdown_{.zero = Signal(host.env)} {
    all_.reserve(most);
  }
  Batch(const Batch&) = delete;

  // Await it before anything else, once all the requests have been added.
  Signal::Wait join() { return countdown_.left > 0 ? countdown_.zero.wait() : sleep_for(host_.env, 0ns); }

  Time began() const { return began_; }
  std::span<Each> all() { return all_; }
  Each& operator[](size_t index) { return all_[index]; }
  bool all_succeeded() const {
    return std::ranges::all_of(all_, [](const Each& each) { return each.cause.status == TESSERA_OK; });
  }

 protected:
  Each& add_one() {
    TESSERA_CHECK(all_.size() < all_.capacity(), "the engine points at the batch's requests");
    ++countdown_.left;
    Each& each = all_.emplace_back();
    each.countdown = &countdown_;
    return each;
  }
  Host& host() const { return host_; }
  Time deadline() const { return deadline_; }

 private:
  Host& host_;
  Time began_;
  Time deadline_;
  Countdown countdown_;
  PooledVector<Each> all_;
};

class ReadBatch : public Batch<Sight> {
 public:
  using Batch::Batch;

  void add(Bytes key, Hoard* hoard = nullptr) {
    Sight& sight = add_one();
    sight.hoard = hoard;
    // Gets share a party only if they have the same timeout.
    const Duration timeout =
        std::max(std::chrono::ceil<std::chrono::milliseconds>(deadline() - began()), 1ms);
    host().engine.gets().start(key, host().hash_of(key), timeout, sight);
  }
};

class WriteBatch : public Batch<Part> {
 public:
  using Batch::Batch;

  void add(Bytes key, Role role, const Attempt& attempt) { add(host().make_write(key), role, attempt); }
  // It starts behind the client's earlier writes of its key, and is never refused.
  void add(std::unique_ptr<Submission> write, Role role, const Attempt& attempt,
           tessera_op step_op = TESSERA_GET) {
    Part& part = add_one();
    part.role = role;
    part.step_op = step_op;
    part.attempt = &attempt;
    write->part = &part;
    write->submitted = began();
    write->deadline = deadline();
    if (carries_step(role)) host().engine.budget().charge(*write);
    host().engine.start(std::move(write));
  }
};

}  // namespace tessera
