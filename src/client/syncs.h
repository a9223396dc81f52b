// Requests that wait until the archivers have a key on disk. See "The archive" in docs/protocol.md.
#pragma once

#include <list>

#include "client/results.h"
#include "client/routing/cluster.h"

namespace tessera {

class Counters;
class Engine;
struct Errand;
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
    bool names_no_key = false;
    bool only_answered = false;  // It leaves out this client's writes that are still under way.
    Errand* errand = nullptr;    // It ends this, and has no result.
  };

  Syncs(Cluster& cluster, Engine& engine, const Counters& counters, Results& results, const LossMarks& losses)
      : cluster_(cluster), engine_(engine), counters_(counters), results_(results), losses_(losses) {}

  void start(Request request, KeyHash hash);

 private:
  // What a sync needs to hear of a shard.
  enum class Need : uint8_t { kNothing, kNoLoss, kSaved };
  struct Sync {
    Request request;
    KeyHash hash;
    std::optional<ShardId> owner;  // That it has asked last, if it is about one key.
    Need of_all = Need::kNothing;  // For one key, that is known once the owner has answered.
    uint32_t shards = 0;           // That it has asked for that.
    bool is_settled = false;
    bool met_guards = false;  // The owner may have had a part in a transaction.
    bool has_looked_further = false;
    uint32_t waiters = 0;  // It is 0 once the sync has ended.
  };
  struct Waiter {
    std::shared_ptr<Sync> sync;
    Need need;
    bool ready = false;             // The READ under way was sent after its writes had ended.
    Epoch epoch{};                  // In which the home has shown `begun`.
    std::optional<uint64_t> begun;  // It needs a later pass than this.
  };
  struct Line {
    std::list<Waiter> waiters;
    bool watched = false;
  };

  void add_waiters(const std::shared_ptr<Sync>& sync);
  bool settle(const Sync& sync);
  Task<> look_further(std::shared_ptr<Sync> sync, size_t copies);
  Task<> watch(Line& line, ShardId number);
  std::optional<Cause> judge(Waiter& waiter, const View& view, const PassWords& words);
  void keep_deadlines();
  void finish(const std::shared_ptr<Sync>& sync, Cause cause, size_t copies = 0);

  Cluster& cluster_;
  Engine& engine_;
  const Counters& counters_;
  Results& results_;
  const LossMarks& losses_;
  std::map<ShardId, Line> lines_;
  Time next_look_;
  Timer timer_{cluster_.env(), [this] { keep_deadlines(); }};
  Scope tasks_;
};

}  // namespace tessera
