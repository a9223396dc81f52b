// Requests that wait until the archivers have a key on disk. See "The archive" in docs/protocol.md.
#pragma once

#include <list>

#include "client/results.h"
#include "client/routing/cluster.h"

namespace tessera {

struct KnownLosses;
struct PassWords;

class Syncs {
 public:
  struct Request {
    uint64_t tag;
    std::string key;
    Time submitted;
    Time deadline;
    uint64_t since = 0;  // A loss mark from before the writes that it is about.
    bool all_shards = false;
  };
  // Returns true if no write of that key by this client can still be applied, and otherwise works towards
  // that.
  using Settle = std::function<bool(KeyHash, Bytes key)>;

  Syncs(Cluster& cluster, Results& results, KnownLosses& losses, Settle settle)
      : cluster_(cluster), results_(results), losses_(losses), settle_(std::move(settle)) {}

  // The store that follows this one must know what it has used.
  ~Syncs() { loss_mark(); }

  // Call it when the cluster has opened.
  void open();
  // See tessera_stats.
  uint64_t loss_mark();
  void start(Request request, KeyHash hash);

 private:
  struct Sync {
    Request request;
    KeyHash hash;
    std::optional<ShardId> owner;  // That it has asked last, if it is about one key.
    uint32_t shards = 0;           // That it has asked, if it is about all.
    uint32_t waiters = 0;          // It is 0 once the sync has ended.
  };
  struct Waiter {
    std::shared_ptr<Sync> sync;
    bool ready = false;             // The READ under way was sent after its writes had ended.
    Epoch epoch{};                  // In which the home has shown `begun`.
    std::optional<uint64_t> begun;  // It needs a later pass than this.
  };
  struct Line {
    std::list<Waiter> waiters;
    bool watched = false;
  };

  void add_waiters(const std::shared_ptr<Sync>& sync);
  Task<> watch(Line& line, ShardId number);
  std::optional<Cause> judge(Waiter& waiter, const View& view, const PassWords& words);
  void keep_deadlines();
  void finish(const Waiter& waiter, Cause cause, size_t copies = 0);

  Cluster& cluster_;
  Results& results_;
  KnownLosses& losses_;
  Settle settle_;
  std::map<ShardId, Line> lines_;
  Time next_look_;
  Timer timer_{cluster_.env(), [this] { keep_deadlines(); }};
  Scope tasks_;
};

}  // namespace tessera
