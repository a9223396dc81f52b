// A restore into keys that serve writes those that are absent, and may have to be run again. Until it has
// ended, the spec names it, and each key that is deleted or expires stays as a ghost with that name among its
// request ids. The restore passes over those. Programs that do not know of this carry the entry as any other.
#pragma once

#include "format/id_life.h"
#include "format/id_list.h"
#include "format/spec.h"

namespace tessera {

// That of a restore after a loss of everything is odd. See Spec::load.
inline bool is_load_of_serving_keys(uint64_t load) { return load % 2 == 0; }
inline uint64_t open_load_of(const Spec& spec) { return is_load_of_serving_keys(spec.load) ? spec.load : 0; }

// Its number has a hash of its source, and below that twice the cluster's Unix time of its start.
constexpr int kLoadTimeBits = 43;
inline int64_t start_of_load_ms(uint64_t load) {
  return static_cast<int64_t>(low_bits(load, kLoadTimeBits) / 2);
}

inline RequestId deleted_during(uint64_t load, int64_t now_ms) {
  constexpr uint32_t kLoadMark = 0x4c4f4144;
  return {.low = load, .high = kLoadMark, .forget_at_s = id_end_s(now_ms)};
}

// Whether the key has had a value since that load began. The ghost outlasts its entry's own life.
inline bool has_lived_during(uint64_t load, const Record& record) {
  if (load == 0) return false;
  if (!record.ghost) return !record.expired(start_of_load_ms(load));
  return has_id(record.request_ids, deleted_during(load, 0));
}

}  // namespace tessera
