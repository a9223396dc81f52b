// The state of a cluster, as read from its memory servers at this moment. It needs no etcd and no keeper.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/store.h"
#include "format/pass_words.h"
#include "format/report.h"
#include "format/spec.h"
#include "format/view.h"
#include "verbs/wire.h"

namespace tessera {

// A clock that is further than this from the cluster's time is reported. Expiry does not depend on it.
constexpr Duration kClockTolerance = 2s;

struct ServerStatus {
  std::string address;
  std::string rack;
  uint32_t group = 0;
  bool reachable = false;
  bool silent =
      false;  // It is not reachable, and has not refused the connection either. It may only be cut off.
  bool joined = false;  // Every shard of its group counts this incarnation as up.
  // It answers with the memory of a member that a shard has as down. The keepers may be cut off from it.
  bool unheard = false;
  bool voter = false;  // It only votes.
  bool draining = false;
  bool slow = false;  // See ServerSpec::slow.
  // Some shard has an index, a log or a block there, or may have for all that could be read.
  bool holds_data = false;
  // Why the data should not have to do without it now, if there is a reason.
  std::optional<std::string> objection;
  uint32_t homes = 0;
  uint32_t standbys = 0;
  uint64_t incarnation = 0;
  uint64_t region_bytes = 0;
  uint64_t allocated_bytes = 0;
  Duration clock_error{0};  // How far its machine's clock is ahead of the cluster's time.
  wire::Load load;
  Duration round_trip{0};  // Of one small READ.

  std::string release() const { return {load.release.begin(), std::ranges::find(load.release, '\0')}; }
};

// A part of a shard's data, in shares of the whole.
struct Portion {
  double keys = 0;
  double bytes = 0;

  void operator+=(Portion other) { *this = {keys + other.keys, bytes + other.bytes}; }
};

struct ShardStatus {
  ShardId shard{};
  uint32_t group = 0;
  Epoch epoch{};
  std::string keeper;
  std::string home;
  std::vector<std::string> standbys;
  bool serving = false;
  // Requests wait, because no keeper has ruled out that a server with a copy went back to a snapshot.
  bool unvouched = false;
  std::string awaited_copy;  // A missing server whose log the keeper needs for that, if there is one.
  bool whole = false;
  // It is in a planned pause, or changed as it was read. `serving` and `whole` may then be of a moment
  // before.
  bool changing = false;
  bool paused = false;  // It did not serve at the last reading.
  bool moving = false;  // A planned move is under way.
  uint64_t log_capacity_bytes = 0;
  int can_lose = 0;             // -1 if something is unreadable now.
  int can_lose_servers = 0;     // The same, as if no racks were named.
  bool unproven = false;        // See View.
  bool has_a_copy = false;      // On a server that answers.
  bool index_lost = false;      // No copy of its index answers: all its keys are affected.
  bool lacks_quorum = false;    // Most of its voters are out, so it can neither serve nor fail over.
  bool log_lost = false;        // Its log lacks writes that nobody can name: all its keys are affected.
  bool doubts_absence = false;  // Its absent keys answer "lost" too, until a restore has finished.
  bool awaits_restore = false;  // One of those two losses was accepted, and all its keys answer "lost".
  uint64_t loss_under_way = 0;  // These three are numbers of accepted losses, as in its view.
  uint64_t losses_accepted = 0;
  uint64_t losses_settled = 0;
  uint32_t lost_segments = 0;  // With more than m blocks missing.
  uint64_t stored_bytes = 0;   // From the report, or else all that its segments hold.
  Loss unreadable;             // What accepting its loss now would give up.
  Report report;
  std::optional<PassWords> passes;  // On its home.
  // By the shards that splits will make of it. Only measure_portions() fills it in.
  std::map<ShardId, Portion> portions;

  // Something of it is unreadable, and has not been given up.
  bool has_new_losses() const {
    return index_lost || log_lost || lost_segments != 0 || !unreadable.damaged_segments.empty() ||
           lacks_quorum;
  }
  bool has_losses() const {
    return has_new_losses() || awaits_restore || losses_settled < losses_accepted || report.lost_keys != 0;
  }
};

struct ClusterStatus {
  Verdict verdict;              // If it is not TESSERA_OK, no cluster was found and the rest is empty.
  int64_t now_ms = 0;           // The cluster's Unix time, as of this reading.
  Duration own_clock_error{0};  // Of the machine that has read the status.
  Geometry geometry;
  uint64_t followed_serial = 0;  // Every shard follows the spec with this serial, or a later one.
  Tuning tuning;
  Spec spec;             // The latest that any shard follows.
  bool serving = false;  // Every shard takes gets and puts.
  bool whole = false;    // It can lose m servers, or its racks_to_survive().
  bool moving = false;
  int can_lose = 0;  // How many more servers, or racks where they are named, whichever they are.
  int can_lose_servers = 0;
  std::vector<ServerStatus> servers;
  std::vector<ShardStatus> shards;
  std::vector<View> views;
  Report total;  // Sums; the least of scrubs_done, scrub_percent, counted and written_at_ms.

  // Whether the shard's keeper has reported in the last few seconds.
  bool is_attended(const ShardStatus& shard) const { return now_ms - shard.report.written_at_ms <= 5000; }
  // How many shards have a report that is older than that.
  size_t unattended_shards() const;
  // Returns null if the cluster has no such server.
  const ServerStatus* find(const std::string& address) const;
};

Task<ClusterStatus> inspect(Env& env, ClientSettings settings);

// Gives the shards that are changing the verdicts of the reading just before, unless anything has been lost
// since. Among hundreds of shards whose indexes grow, some are always in a brief pause.
void fill_in(ClusterStatus& status, const ClusterStatus& earlier);

}  // namespace tessera
