// What a shard's checkpoint adds up to. The keeper saves it beside that checkpoint, so that its successor
// need not read the whole index, or the segments, to learn what is live and what will expire.
//
//   seal | length and checksum | the census
//
// The keeper clears the seal ahead of every change to the checkpoint, and sets it again behind the new
// census. A census without its seal is a good estimate. Nothing is ever freed on a census's word.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tessera {

struct Census {
  struct Totals {
    uint64_t keys = 0;  // Full slots, and so the lost ones too.
    uint64_t lost_slots = 0;
    uint64_t lost_keys = 0;
    uint64_t live_bytes = 0;  // Of keys and values.

    void fields(auto& io) { io(keys, lost_slots, lost_keys, live_bytes); }
  };
  struct OfSegment {
    uint32_t id = 0;
    uint32_t stripes = 0;
    uint64_t live_bytes = 0;
    int64_t first_expiry_ms = INT64_MAX;

    void fields(auto& io) { io(id, stripes, live_bytes, first_expiry_ms); }
  };

  static constexpr uint64_t bytes_for(uint64_t segments) {
    return round_up(80 + (segments * 24), kWordBytes);
  }

  Epoch epoch{};
  Totals totals;
  std::vector<OfSegment> segments;

  void fields(auto& io) { io(epoch, totals, segments); }
};

struct StoredCensus {
  Word seal;
  std::string rest;
};
struct LoadedCensus {
  Census census;
  bool sealed = false;
};

// The salt is the copy's, so that what an earlier user of the memory left behind never passes.
StoredCensus encode_census(const Census& census, uint64_t salt);
std::optional<LoadedCensus> decode_census(Bytes bytes, uint64_t salt);

}  // namespace tessera
