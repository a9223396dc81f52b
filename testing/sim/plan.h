// What a seed decides before a run starts: the cluster, the workload and the mix of faults.
#pragma once

#include "sim/cluster.h"

namespace tessera::sim {

// Odds are "one in", and 0 is never.
struct WorkloadPlan {
  struct Client {
    ClientSettings settings;
    std::optional<Duration> tick;  // Of a slow poller.
    uint32_t depth = 1;            // It submits while fewer than this are in flight.
    uint32_t batch_odds = 0;
    Duration think{};
    bool reads_only = false;
  };

  std::vector<Client> clients;
  uint32_t operations = 1000;
  uint32_t keys = 0;
  uint32_t hot_keys = 0;
  uint32_t hot_percent = 0;
  uint32_t twin_keys = 0;         // That share their shard and fingerprint with the first key.
  uint32_t value_bytes = 0;       // At most.
  bool seeks_thresholds = false;  // Keys and values have the sizes at which the code changes its ways.
  std::array<uint32_t, TESSERA_SCAN + 1> weights{};  // By tessera_op.
  uint32_t condition_odds = 0;
  uint32_t expiry_odds = 0;
  uint32_t id_odds = 0;
  uint32_t haste_odds = 0;  // A request has a short timeout.
  uint32_t lull_odds = 0;   // After a request, all clients rest. They come back together, and so they race.
  bool may_fill = false;
};

struct TradePlan {
  static constexpr uint32_t kMostGroups = 20;

  uint32_t odds = 0;         // That some trades follow one of the workload's requests.
  uint32_t keys = 0;         // In each group.
  uint32_t value_bytes = 0;  // At most.
  uint32_t longest_life_ms = 0;
};

enum Fault : uint8_t {
  kCrashServer,
  kCrashKeeper,
  kCrashClient,
  kPauseServer,
  kPauseKeeper,
  kPauseClient,
  kPauseEtcd,
  kBlockLink,
  kHideServer,  // From the keepers and some of the clients.
  kPartition,
  kBreak,
  kDrift,
  kWallJump,
  kRestoreServer,
  kReject,  // A firewall refuses connections to a live server.
  kDropLargePackets,
  kDenyDescriptors,
  kCrashLoop,  // Of a keeper.
  kFlipBits,   // In a block. A plan that has it keeps one of the m losses for it.
  kFaultKinds
};

enum Change : uint8_t {
  kAddServer,
  kAddGroup,
  kDrain,
  kRetune,
  kScrub,
  kLoseEtcd,
  kSplitAndLoseEtcd,
  kChangeKinds,
  kSplitShards,
  kEndSplit,
  kUpgrade
};

struct FaultPlan {
  std::array<uint32_t, kFaultKinds> weights{};
  uint32_t most_at_once = 0;
  Duration longest{};
  // When faults strike: at random times, and close behind the events that open a narrow window.
  Duration gap{};
  uint32_t request_odds = 0;
  uint32_t commit_odds = 0;
  uint32_t probe_odds = 0;
  uint32_t keeper_send_odds = 0;
  int64_t wall_error_ms = 0;
  Etcd::Trouble etcd;
  std::vector<Change> changes;
  uint32_t disasters = 0;  // So many times, more servers crash than the code covers.

  bool none() const { return most_at_once == 0; }
};

struct Plan {
  std::string_view profile;
  Layout layout;
  WorkloadPlan workload;
  FaultPlan faults;
  TradePlan trades;
};

// A profile bends a seed's plan towards one kind of trouble.
struct Profile {
  std::string_view name;
  void (*bend)(Plan& plan, Dice& dice);
};

std::span<const Profile> profiles();
const Profile* find_profile(std::string_view name);

// Without a profile, the seed picks that too.
Plan make_plan(uint64_t seed, const Profile* profile = nullptr);

std::string describe(const Plan& plan);

}  // namespace tessera::sim
