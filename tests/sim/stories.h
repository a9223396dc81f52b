// Short runs that each set up one race or fault by hand. A story throws a Violation if the store fails it.
//
// A story states what should come of it, with `expect` or `await`. If it is about a rare branch, it names
// that branch's probe, with `must_reach` or `until_probe`. Stage::check follows every story.
#pragma once

#include <cstdlib>
#include <vector>

#include "stage.h"

namespace tessera::sim {

struct Story {
  std::string name;
  void (*play)(Stage& stage);
  Stage::Cast cast;
  std::vector<std::string_view> catches;  // Mutants.
  std::string_view open_bug;  // How a known issue fails it, in one of its first 200 seeds. Nothing else may.
};

// A batch's puts share no latch, and need no second chunk.
inline constexpr Stage::Cast kRoomForBatches{.slots = 2048,
                                             .log_bytes = 64 * kKiB,
                                             .log_unit_bytes = 4096,
                                             .extent_bytes = 64 * kKiB,
                                             .region_bytes = 2 * kMiB,
                                             .batches = true};

// Writers that race, stall and lose their connections.
std::vector<Story> write_stories();
// Plain puts that do without a claim.
std::vector<Story> deed_stories();
// The gets and puts of a tick, and puts that wait in their batch.
std::vector<Story> batch_stories();
std::vector<Story> insert_stories();
// Writes whose fate is in doubt, and the same client's next ones.
std::vector<Story> doubt_stories();
// What a sync covers beyond its own key, and the losses that it must hear of.
std::vector<Story> sync_stories();
// Watches of keys, and channels.
std::vector<Story> notice_stories();
// Servers and keepers that fail, and damaged memory.
std::vector<Story> failover_stories();
// Failovers that leave the old log behind, or read only its headers.
std::vector<Story> hollow_stories();
// Damage to a log, its table or a checkpoint, with a crash before anything has repaired it.
std::vector<Story> repair_stories();
// Slots that are damaged and pass their check, or that only their records can vouch for.
std::vector<Story> slot_stories();
// Losses beyond what the code covers, which an operator accepts.
std::vector<Story> loss_stories();
// Damage in stripes, which rebuilds and scrubs meet.
std::vector<Story> damage_stories();
// Requests that wait: behind a silent server, or for one key on a slow link and after a fault.
std::vector<Story> wait_stories();
// Wrong clocks, keys that expire, and requests that are repeated.
std::vector<Story> time_stories();
std::vector<Story> request_id_stories();
std::vector<Story> repeat_stories();
// Transactions: their protocol, the faults that they meet, and their turns.
std::vector<Story> transaction_stories();
std::vector<Story> transaction_fault_stories();
std::vector<Story> transaction_turn_stories();
// Transactions whose keys a split deals to different shards.
std::vector<Story> transaction_split_stories();
// Transactions in a cluster that archives only some keys.
std::vector<Story> prefix_stories();
// An index that is resized while it is in use.
std::vector<Story> index_stories();
// An index of several parts, of which only some move.
std::vector<Story> part_stories();
// Shards that split, and keys that name their place.
std::vector<Story> split_stories();
// Writers that outrun folding.
std::vector<Story> overload_stories();
// One server of many that cannot keep up.
std::vector<Story> backlog_stories();
// Planned moves, which pause one shard of a group at a time.
std::vector<Story> move_stories();
// Gets during a planned pause.
std::vector<Story> pause_stories();
// Protection by groups and by racks, while data moves.
std::vector<Story> protection_stories();
// Clusters that are full, or short of servers.
std::vector<Story> room_stories();
// Room that an upgrade, a split or a fault has made scarce, or only seem so.
std::vector<Story> shortage_stories();
// A keeper's jobs that run side by side.
std::vector<Story> scheduler_stories();
// Cleaning beside a retired copy.
std::vector<Story> survivor_stories();
// Logs that grow and shrink.
std::vector<Story> log_size_stories();
// Keepers that delete expired keys.
std::vector<Story> expiry_stories();
// Rebuilds on limited links, and keepers that help with them.
std::vector<Story> rebuild_stories();
// A busy shard whose records other threads move.
std::vector<Story> crew_stories();
// A segment table that is full.
std::vector<Story> segment_table_stories();
// An etcd that goes back, and an operator who goes by status.
std::vector<Story> etcd_stories();
// Views that keepers make while they lack etcd.
std::vector<Story> draft_stories();
// A cluster whose level is raised, or is too low to be served.
std::vector<Story> upgrade_stories();
// Values that have a type, and hidden keys.
std::vector<Story> format_stories();
std::vector<Story> collection_stories();
std::vector<Story> page_stories();
// Keys that are kept on disk, and disks that fail.
std::vector<Story> archive_stories();
std::vector<Story> backup_stories();
std::vector<Story> saved_trade_stories();
// Copies of the archive that are old, damaged, silent or full.
std::vector<Story> copy_stories();
// The ways back after a power cut.
std::vector<Story> power_cut_stories();
// Commands that race each other, and keepers that miss some of their edits.
std::vector<Story> command_stories();
// What commands call safe or done.
std::vector<Story> verdict_stories();
// Servers, views and addresses that come back from the past.
std::vector<Story> identity_stories();
// Servers that go back, or only pause, while no keeper has them in view.
std::vector<Story> lapse_stories();
// A server that crashes in such a time.
std::vector<Story> watch_stories();
// Servers that go back by less than any count shows.
std::vector<Story> receipt_stories();
// Keepers that watch the servers and each other, and share the shards.
std::vector<Story> membership_stories();

// How many seeds a test runs: the usual number, unless that environment variable asks for another.
inline uint64_t seeds_wanted(const char* variable, uint64_t usual) {
  const char* wanted = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  return wanted != nullptr ? std::stoull(wanted) : usual;
}

inline void expect(bool holds, const std::string& what) {
  if (!holds) throw Violation("broken promise: " + what, Harm::kBrokenRule);
}

inline Request putting(std::string key, std::string value) {
  return {.op = TESSERA_PUT, .key = std::move(key), .value = std::move(value)};
}

}  // namespace tessera::sim
