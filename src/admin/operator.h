// The steps that every command takes which changes a running cluster.
//
// A command stores an edit of the spec in etcd, and keepers act on it some time later. Until they have, the
// servers show the results of earlier edits, which can look exactly like the result of this one. So an
// Operator remembers the serial of the spec that it wrote, and until() believes no status before every shard
// follows that spec or a later one.
#pragma once

#include "admin/admin.h"
#include "admin/inspect.h"

namespace tessera {

// Returns what is still awaited, or nothing when all is done.
using Pending = std::function<std::optional<std::string>(const ClusterStatus&)>;

// Is done only when `pending` has stayed done through a new report on every shard that can have one. A report
// that was written before the keeper saw a change shows none of the work that follows from it.
Pending confirmed(Pending pending);

// How a command waits.
struct Patience {
  bool waits = true;  // If not, the command ends once its edit is stored.
  Duration limit{};   // Zero is no limit.
  // Is told what is awaited after each look at the cluster.
  std::function<void(const ClusterStatus&, const std::string& awaited)> progress;
};

// A verdict is TESSERA_INVALID if the request was refused, TESSERA_CONFLICT if another command has undone it,
// and TESSERA_UNAVAILABLE if etcd, the servers or the keepers did not answer in time.
class Operator {
 public:
  Operator(Env& env, Coordinator& coordinator, ClientSettings settings)
      : env_(env), coordinator_(coordinator), settings_(std::move(settings)) {}

  // Reads the spec from etcd. It refuses unless the configured servers belong to that cluster. From then on,
  // until() waits for the keepers to follow that spec.
  Task<Verdict> read(Spec& spec);
  // Stores an edit, as edit_spec() does, after the same check.
  Task<Verdict> edit(SpecEdit change);

  // Reads the cluster's status from its servers. After read() or edit(), it refuses another cluster's.
  Task<ClusterStatus> look();
  // Looks until the keepers have caught up and nothing is pending. Returns that status, or a failed verdict.
  Task<ClusterStatus> until(Pending pending, Patience patience);

  Env& env() const { return env_; }
  Coordinator& coordinator() const { return coordinator_; }
  const ClientSettings& settings() const { return settings_; }

 private:
  Env& env_;
  Coordinator& coordinator_;
  const ClientSettings settings_;
  uint64_t cluster_id_ = 0;  // Of the cluster that both etcd and the servers belong to, once that is known.
  uint64_t serial_ = 0;      // Of the last spec that was read or written.
};

}  // namespace tessera
