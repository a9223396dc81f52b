// Takes the keepers' streams for one part of a backup. A base goes to the output as it comes. Of the changes
// meanwhile, each key's last waits in memory, so a busy key takes no more room than another.
#pragma once

#include <atomic>
#include <map>
#include <unordered_map>

#include "archive/contents.h"
#include "archive/instant.h"

namespace tessera::archiver {

// Which stream gives a shard's keys, up to its batch for the backup's instant.
struct TakenShard {
  HashSlice slice;
  uint32_t round = 0;
  uint64_t stream = 0;
};

// Picks the batches with that shard's keys out of a collector's output, and adds its decisions. It throws a
// Refusal if they are damaged.
std::vector<Place> up_to_instant(Disk& disk, std::span<const Place> output, const TakenShard& shard,
                                 Decided& decided);

// Any thread may call it.
class Collector {
 public:
  // Threads call it at once, though not for one shard. It may throw a Refusal.
  using Output = std::function<void(ShardId, const BatchHeader&, Bytes payload)>;
  struct Settings {
    Secret secret;
    uint32_t id = 0;  // On the doorbell.
    Part part;
    uint64_t most_held_bytes = 64 * kMiB;  // For each shard.
  };

  // Only the first part has the conductor. The others must follow() it.
  Collector(Settings settings, Output output, Conductor* conductor)
      : settings_(std::move(settings)), output_(std::move(output)), conductor_(conductor) {}

  // Serves a connection until it ends.
  Task<> serve(Env& env, Pipe::Open open);
  // Ends with the backup, or else yields why.
  Task<std::optional<std::string>> follow(Env& env, std::string first_part);

  // Serves a part that calls the first one again after the instant. Set it before any connection.
  std::function<Task<>(Pipe&)> hear_report;

  bool hears_from(ShardId shard);
  // Whether the shard's keeper has yet to call, or waits behind a slow output and must be told to go on
  // waiting.
  bool wants_ring(HashSlice slice, Time now);
  Order order();
  // The rest are valid once that says that the instant is taken.
  std::vector<TakenShard> taken();
  // Those that the bases met. They are the backup's keys if none has come or gone.
  uint64_t keys();
  bool has_changes() const { return has_changes_; }

 private:
  struct Shard {
    std::mutex mutex;
    Author author;
    uint64_t sessions = 0;
    Receipt receipt;
    std::unordered_map<std::string, std::string> changes;  // Encoded entries.
    uint64_t held_bytes = 0;
    bool has_had_a_pass = false;
    std::string decisions;  // Of the entries that have been passed on.
    std::atomic<uint64_t> keys = 0;

    // These are under the collector's mutex.
    TakenShard taken;
    Stride stride;
    bool is_heard = false;
    Time answered_at;
  };

  Receipt take(Shard& shard, HashSlice slice, Bytes message, Time now);
  void take_batch(Shard& shard, ShardId id, const Batch& batch);
  void flush(Shard& shard, ShardId id);
  Standing standing() const;
  void reckon(Time now);

  const Settings settings_;
  const Output output_;
  Conductor* const conductor_;
  std::mutex mutex_;  // It is taken last.
  std::map<ShardId, Shard> shards_;
  Order order_;
  std::atomic<uint64_t> copied_ = 0;
  std::atomic<bool> has_changes_ = false;
};

}  // namespace tessera::archiver
