// Requests that wait until the archivers have a key on disk. See "The archive" in docs/protocol.md.
#pragma once

#include <list>

#include "client/results.h"
#include "client/routing/cluster.h"

namespace tessera {

struct LossesAtOpen;
struct PassWords;

class Syncs {
 public:
  struct Request {
    uint64_t tag;
    std::string key;
    Time submitted;
    Time deadline;
  };
  // Returns true if no write of that key by this client can still be applied, and otherwise works towards
  // that.
  using Settle = std::function<bool(KeyHash, Bytes key)>;

  Syncs(Cluster& cluster, Results& results, LossesAtOpen& at_open, Settle settle)
      : cluster_(cluster), results_(results), at_open_(at_open), settle_(std::move(settle)) {}

  // Call it when the cluster has opened. Earlier losses cannot have taken a write of this client's.
  void note_losses();
  void start(Request request, KeyHash hash);

 private:
  struct Waiter {
    Request request;
    KeyHash hash;
    bool ready = false;             // The READ under way was sent after its writes had ended.
    Epoch epoch{};                  // In which the home has shown `begun`.
    std::optional<uint64_t> begun;  // It needs a later pass than this.
  };
  struct Line {
    std::list<Waiter> waiters;
    bool watched = false;
  };

  Task<> watch(Line& line, ShardId number);
  std::optional<Cause> judge(Waiter& waiter, const View& view, const PassWords& words) const;
  void keep_deadlines();
  void finish(const Request& request, Cause cause);

  Cluster& cluster_;
  Results& results_;
  LossesAtOpen& at_open_;
  Settle settle_;
  std::map<ShardId, Line> lines_;
  Time next_look_;
  Timer timer_{cluster_.env(), [this] { keep_deadlines(); }};
  Scope tasks_;
};

}  // namespace tessera
