// What keepers need of etcd. etcd/ implements it over HTTP, and the simulator with a seed.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "format/spec.h"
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

  struct Usage {
    uint64_t used_bytes = 0;          // With the values that were replaced since the last compaction.
    uint64_t quota_bytes = 2 * kGiB;  // That is etcd's default. Releases before 3.6 tell no other.

    // The alert TesseraEtcdFilling has the same limit.
    bool is_filling() const { return used_bytes > quota_bytes / 2; }
  };

  virtual ~Coordinator() = default;

  // A linearizable read, in key order. Empty on failure.
  virtual Task<std::optional<std::vector<Entry>>> list(std::string prefix) = 0;

  // Makes all the changes at once, if every key holds what is expected. False if one did not, or if the
  // outcome is unknown. Revisions would not do: an etcd that has gone back gives them out a second time.
  virtual Task<bool> transact(Transaction transaction) = 0;
  Task<bool> commit(const std::string& key, std::string value, std::string expected) {
    return transact({.expects = {{key, std::move(expected)}}, .puts = {{key, std::move(value)}}});
  }

  // Whether etcd takes a transaction now. The one that is tried changes nothing.
  virtual Task<bool> could_commit() = 0;

  // Lets etcd forget the values that were replaced before that revision. etcd does that to all keys or none,
  // so it is done only if etcd is seen to hold no key of anyone else.
  virtual Task<bool> compact(int64_t /*revision*/) { co_return true; }

  // How full etcd is. Empty on failure, and some releases tell only their root user.
  virtual Task<std::optional<Usage>> usage() { co_return std::nullopt; }

  // Keeps one key alive for `ttl` more, under a lease. Writes it only if it has changed or lapsed.
  virtual Task<bool> announce(std::string key, std::string value, Duration ttl) = 0;

  // Why the last call that failed did so.
  virtual std::string last_error() const = 0;
  // Whether that was because the cluster in etcd was written with another secret.
  virtual bool was_denied() const { return false; }
};

// What a list() of one key found, as commit() expects it.
inline std::string value_of(const std::vector<Coordinator::Entry>& entries) {
  return entries.empty() ? std::string() : entries.front().value;
}

// The value of one key among those that a list() found. It is empty if the key is absent.
inline std::string value_at(const std::vector<Coordinator::Entry>& entries, std::string_view key) {
  const auto found = std::ranges::find(entries, key, &Coordinator::Entry::key);
  return found != entries.end() ? found->value : std::string();
}

// The keys. One list() of kControlPrefix returns the spec and the live keepers.
constexpr const char* kControlPrefix = "control/";
constexpr const char* kSpecKey = "control/spec";
// Holds kDoubted from when anyone sees that etcd has gone back until a recovery has ended, which writes
// a new value. A mark is committed over what was read before its reason was, so it never lands after that.
constexpr const char* kDoubtKey = "control/behind";
constexpr const char* kDoubted = "yes";
constexpr const char* kKeeperPrefix = "control/keeper/";
constexpr const char* kViewPrefix = "view/";
constexpr const char* kProgressPrefix = "progress/";  // See membership/stored_progress.h.
// It exists once the cluster has been backed up, or restored from a backup.
inline std::string backed_up_key(uint64_t cluster_id) {
  return "backup/" + std::to_string(cluster_id) + "/taken";
}
// See admin/loads.h.
inline std::string loads_key(uint64_t cluster_id) {
  return "backup/" + std::to_string(cluster_id) + "/loads";
}
// The Refill that the last restore of a backup has left to the archive.
inline std::string left_out_key(uint64_t cluster_id) {
  return "backup/" + std::to_string(cluster_id) + "/left-out";
}
// It exists once the removal of that member has been asked for.
inline std::string removal_key(uint64_t cluster_id, const std::string& address) {
  return "removal/" + std::to_string(cluster_id) + "/" + address + "/";
}
inline std::string view_key(ShardId shard) { return kViewPrefix + std::to_string(shard) + "/"; }

}  // namespace tessera
