// An archiver: it stores the batches that keepers send, and says when they are on disk. It needs no etcd, and
// knows of a cluster only what its keepers say.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "archive/horizon.h"
#include "archive/session.h"
#include "archive/shard_files.h"

namespace tessera::archiver {

struct Settings {
  Secret secret;
  uint64_t slack_bytes = 256 * kMiB;  // See ShardFiles.
  uint64_t retention_ms = 0;          // For how long the past can be restored, at the least.
  std::function<void(const std::string&)> log;
};

// Any thread may call it. Their Envs must share one monotonic clock.
class Archiver {
 public:
  // `clock` is random.
  Archiver(Disk& disk, Settings settings, uint64_t clock)
      : disk_(disk), settings_(std::move(settings)), clock_(clock | 1) {}

  // Serves a connection until it ends. It blocks the thread while the disk syncs.
  Task<> serve(Env& env, Pipe::Open open);

  // These are for scrubbing. They know only the shards whose keepers have called.
  std::vector<File> files();
  bool mend_head(const File& file);
  void distrust(const File& file);

  uint64_t bytes_saved() const { return bytes_saved_; }
  uint64_t lines_drawn(uint64_t cluster_id);
  uint64_t refusals() const { return refusals_; }

 private:
  struct Shard {
    std::mutex mutex;
    std::optional<ShardFiles> files;
    Author author;
    uint64_t sessions = 0;                // Only the last may add batches.
    uint64_t times_full = 0;              // As of when it last made room.
    std::atomic<uint64_t> oldest_ms = 0;  // No file of it is older.
    Footprint footprint;                  // Under the cluster's mutex.
  };
  struct Cluster {
    Cluster(Disk& disk, uint64_t id) : line_files(disk, id) { line = line_files.recover(); }

    std::mutex mutex;  // It is taken last.
    std::map<ShardId, Shard> shards;
    Horizon horizon;
    std::atomic<bool> is_backed_up = false;
    Line line;           // The last on disk.
    std::mutex writing;  // For the rest.
    LineFiles line_files;
    Time drawn_at = Time::min();
  };
  struct Session {
    Source source;
    Cluster* cluster = nullptr;
    Shard* shard = nullptr;
    uint64_t number = 0;
  };

  Session admit(const Hello& hello);
  Receipt take(const Session& session, Bytes message, Time arrived);
  void note_backup(const Session& session);
  Room::Need need_of(Cluster& cluster, const Shard& own);
  static void make_room(const Session& session);
  static bool check_line(Cluster& cluster, bool lacks_batches);
  static void draw_line(Cluster& cluster, Time now);
  static void forget_old_lines(Cluster& cluster);
  std::vector<Shard*> all_shards();
  // Unless that file has been superseded.
  void with_files_of(const File& file, const std::function<void(ShardFiles&)>& act);
  void complain(const std::string& line, Time now);

  Disk& disk_;
  const Settings settings_;
  const uint64_t clock_;
  std::mutex mutex_;
  std::map<uint64_t, Cluster> clusters_;
  Time next_complaint_ = Time::min();
  std::atomic<uint64_t> bytes_saved_ = 0;
  std::atomic<uint64_t> times_full_ = 0;
  std::atomic<uint64_t> refusals_ = 0;
};

}  // namespace tessera::archiver
