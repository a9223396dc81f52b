// One page of a scan.
#pragma once

#include "client/engine/operation.h"

namespace tessera {

// Where a scan goes on. Keys move when a shard's index is rehashed, and when a restore brings lost ones back,
// so the scan then starts that shard again. A key that is present throughout may come twice, and cannot be
// missed.
struct Cursor {
  uint64_t slot : 32;
  uint64_t shard : 10;
  uint64_t moves : 11;   // The lowest bits of a count that rises each time that happens.
  uint64_t unused : 11;  // Some Redis clients keep a cursor in a double, which has 53 bits.
};
static_assert(kMaxShards == 1 << 10);

// Past every shard for a number that is no cursor.
inline ShardId cursor_shard(uint64_t cursor) {
  return static_cast<ShardId>(
      std::bit_cast<Cursor>(cursor).unused != 0 ? kMaxShards : std::bit_cast<Cursor>(cursor).shard);
}

class Scan final : public Operation {
 public:
  Scan(Engine& engine, Cluster& cluster, std::unique_ptr<Submission> request);

  Time expire(Time now) override;
  void end(Cause cause) override;

 private:
  void look_up() override;
  Task<bool> fill_page();
  void after_page() { end({}); }

  std::unique_ptr<Submission> request_;  // Null once its deadline has passed.
};

}  // namespace tessera
