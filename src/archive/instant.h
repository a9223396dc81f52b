// Brings all shards to one instant, for a backup. See "A backup" in docs/protocol.md.
#pragma once

#include <mutex>

#include "archive/session.h"

namespace tessera::archiver {

// One of the processes that write a backup together. It takes the shards whose root leaves that remainder.
struct Part {
  uint32_t index = 0;
  uint32_t count = 1;

  bool has(HashSlice slice) const { return slice.root() % count == index; }
  uint32_t share_of(uint32_t roots) const { return (roots + count - 1 - index) / count; }
};

// What a part tells the first one, and its answer.
struct Standing {
  Part part;
  Stride stride;        // Of its shard that is furthest behind.
  uint64_t copied = 0;  // Bytes. A backup that copies none for long gives up.
};
struct Order {
  uint64_t backup = 0;  // Random, and in all its files.
  Stride all;
  uint64_t copied = 0;
};

// It lives in the first part. Any thread may call it.
class Conductor {
 public:
  Conductor(uint32_t parts, uint64_t backup) : parts_(parts), order_{backup, {.round = 1}} {}

  Order hear(const Standing& standing, Time now);
  // Answers another part.
  Task<> serve(Env& env, Pipe& pipe);
  // Whether each part has been told that the instant is taken.
  bool has_told_all();

 private:
  struct Known {
    Standing standing;
    bool knows_the_end = false;
  };

  std::mutex mutex_;
  std::vector<Known> parts_;
  Order order_;
  Time next_try_ = Time::min();
};

}  // namespace tessera::archiver
