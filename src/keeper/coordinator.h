// What keepers need of etcd. etcd/ implements it over HTTP, and the simulator with a seed.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "format/voters.h"
#include "verbs/env.h"

namespace tessera {

// Each call ends within a few seconds, whatever etcd does, and its task may be destroyed while it waits.
// Keys are relative to the cluster's prefix. Values are binary, and only those written with its secret are
// seen.
class Coordinator {
 public:
  struct Entry {
    std::string key;
    std::string value;
    int64_t revision = 0;  // Of its last change.
    uint64_t writes = 0;   // Since it was created.
  };
  struct Reading {
    EtcdSighting member;
    Entry entry;  // Its value is empty if the key is absent.
  };
  struct Holders {
    std::vector<EtcdRun> runs;
    std::vector<EtcdRun> behind;  // They hold it too, but their clocks are behind.
    size_t answers = 0;           // Also of the runs that hold something else.
    bool has_changed = false;     // In some run.
  };

  struct Pair {
    std::string key;
    std::string value;

    friend bool operator==(const Pair&, const Pair&) = default;
  };
  // etcd takes at most 64 expectations and 128 changes, and no key may be changed twice.
  struct Transaction {
    std::vector<Pair> expects;  // An empty value: the key is absent.
    std::vector<Pair> puts;
    std::vector<std::string> erases;
  };

  virtual ~Coordinator() = default;

  // A linearizable read, in key order. Empty on failure.
  virtual Task<std::optional<std::vector<Entry>>> list(std::string prefix) = 0;

  // A linearizable read of one key through each member of etcd. A reading names the run that its member was
  // in just afterwards, so a run that is known from before has served it. It ends once most of `enough` have
  // answered. Unless it is `patient`, it also leaves out members that are much later than the first.
  virtual Task<std::vector<Reading>> read_on_each_member(std::string key, std::vector<EtcdRun> enough,
                                                         bool patient) = 0;
  // The members that work now.
  Task<std::vector<EtcdSighting>> sight_members(bool patient = true, std::vector<EtcdRun> enough = {}) {
    std::vector<EtcdSighting> members;
    for (const Reading& reading : co_await read_on_each_member("trial", std::move(enough), patient))
      members.push_back(reading.member);
    co_return members;
  }
  // The runs in which the key has that value, and has been written just so often. `cluster_ms` is the time
  // now.
  Task<Holders> find_holders(Entry wanted, std::vector<EtcdRun> enough, int64_t cluster_ms) {
    Holders holders;
    for (const auto& [member, entry] : co_await read_on_each_member(wanted.key, std::move(enough), true)) {
      ++holders.answers;
      const bool holds = entry.value == wanted.value && entry.writes == wanted.writes;
      holders.has_changed = holders.has_changed || !holds;
      if (holds) (member.is_behind(cluster_ms) ? holders.behind : holders.runs).push_back(member.run);
    }
    co_return holders;
  }

  // 0 if etcd does not say.
  virtual Task<size_t> count_members() = 0;

  // Makes all the changes at once, if every key holds what is expected. False if one did not, or if the
  // outcome is unknown. Revisions would not do: an etcd that has gone back gives them out a second time.
  virtual Task<bool> transact(Transaction transaction) = 0;
  Task<bool> commit(const std::string& key, std::string value, std::string expected) {
    return transact({.expects = {{key, std::move(expected)}}, .puts = {{key, std::move(value)}}});
  }

  // Whether etcd takes a transaction now. The one that is tried changes nothing.
  virtual Task<bool> could_commit() = 0;

  // Keeps one key alive for `ttl` more, under a lease. Writes it only if it has changed or lapsed.
  virtual Task<bool> announce(std::string key, std::string value, Duration ttl) = 0;

  // Why the last call that failed did so.
  virtual std::string last_error() const = 0;
  // Whether that was because the cluster in etcd was written with another secret.
  virtual bool was_denied() const { return false; }
};

// A read through each member can time out behind the commits on a slow disk. It is made again, up to this
// many times in all, if the runs that it found are too few and every answer came from one that was expected.
constexpr int kMostReadsOfMembers = 3;
inline bool lack_only_answers(std::span<const EtcdRun> runs, size_t answers,
                              std::span<const EtcdRun> expected) {
  return !expected.empty() && !are_most_of(runs, expected) && count_named(runs, expected) == answers;
}

// What a list() of one key found, as commit() expects it.
inline std::string value_of(const std::vector<Coordinator::Entry>& entries) {
  return entries.empty() ? std::string() : entries.front().value;
}

inline uint64_t writes_of(const std::vector<Coordinator::Entry>& entries) {
  return entries.empty() ? 0 : entries.front().writes;
}

// The keys. One list() of kControlPrefix returns the spec and the live keepers.
constexpr const char* kControlPrefix = "control/";
constexpr const char* kSpecKey = "control/spec";
// Holds kDoubted from when anyone sees that etcd has gone back until a recovery has ended, which writes
// a new value. A mark is committed over what was read before its reason was, so it never lands after that.
constexpr const char* kDoubtKey = "control/doubt";
constexpr const char* kDoubted = "yes";
constexpr const char* kKeeperPrefix = "control/keeper/";
constexpr const char* kViewPrefix = "view/";
inline std::string view_key(ShardId shard) { return kViewPrefix + std::to_string(shard) + "/"; }

}  // namespace tessera
