// An archiver: it stores the batches that keepers send, and says when they are on disk. It needs no etcd, and
// knows of a cluster only what its keepers say.
#pragma once

#include <map>

#include "archive/pipe.h"
#include "archive/shard_files.h"

namespace tessera::archiver {

struct Settings {
  Secret secret;
  uint64_t slack_bytes = 256 * kMiB;  // See ShardFiles.
  std::function<void(const std::string&)> log;
};

class Archiver {
 public:
  Archiver(Env& env, Disk& disk, Settings settings)
      : env_(env), disk_(disk), settings_(std::move(settings)) {}

  void accept(const Pipe::Open& open) { sessions_.spawn(serve(open)); }

 private:
  struct Shard {
    std::optional<ShardFiles> files;
    Author author;
    uint64_t sessions = 0;  // Only the last may add batches.
  };

  Task<> serve(Pipe::Open open);
  Shard& admit(const Hello& hello);

  Env& env_;
  Disk& disk_;
  Settings settings_;
  std::map<std::pair<uint64_t, uint32_t>, Shard> shards_;
  Time next_complaint_ = Time::min();
  Scope sessions_;
};

}  // namespace tessera::archiver
