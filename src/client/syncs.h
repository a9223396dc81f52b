// Requests that wait until the archivers have a key on disk. See "The archive" in docs/protocol.md.
#pragma once

#include <list>

#include "client/results.h"
#include "client/routing/cluster.h"

namespace tessera {

struct PassWords;

class Syncs {
 public:
  struct Request {
    uint64_t tag;
    std::string key;
    Time submitted;
    Time deadline;
  };
  using IsWriting = std::function<bool(KeyHash, Bytes key)>;

  // A sync begins only once the client has no write of its key in flight.
  Syncs(Cluster& cluster, Results& results, IsWriting is_writing)
      : cluster_(cluster), results_(results), is_writing_(std::move(is_writing)) {}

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
    uint64_t losses = 0;
    // After a loss, each key's first sync fails. These keys have had theirs.
    std::optional<std::set<uint64_t>> told;
  };

  Task<> watch(Line& line, ShardId number);
  static std::optional<Cause> judge(Line& line, Waiter& waiter, const View& view, const PassWords& words);
  void keep_deadlines();
  void finish(const Request& request, Cause cause);

  Cluster& cluster_;
  Results& results_;
  IsWriting is_writing_;
  std::map<ShardId, Line> lines_;
  Time next_look_;
  Timer timer_{cluster_.env(), [this] { keep_deadlines(); }};
  Scope tasks_;
};

}  // namespace tessera
