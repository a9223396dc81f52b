// What a record keeps among its request ids, besides those and a lease's token. A program that knows none of
// these entries takes each for an id that nobody asks for, and so carries it until its time has run out.
#pragma once

#include "format/record.h"

namespace tessera {

// With its note.
constexpr uint32_t kEntriesOfAnId = 2;

inline bool same_id(const RequestId& one, const RequestId& other) {
  return one.low == other.low && one.high == other.high;
}

// The offset of that entry in a list of them, or npos.
inline size_t find_id(Bytes ids, RequestId wanted) {
  for (size_t at = 0; at < ids.size(); at += sizeof(RequestId)) {
    if (same_id(load<RequestId>(&ids[at]), wanted)) return at;
  }
  return Bytes::npos;
}
inline bool has_id(Bytes ids, RequestId wanted) { return find_id(ids, wanted) != Bytes::npos; }

// What a key remembers in place of the id of a request that was declined.
inline RequestId declined(RequestId id) {
  id.low = ~id.low;
  return id;
}

// A note lies just before its id. It has a digest of the write that spent the id, and a random mark of the
// sending that did.
inline RequestId note_for(RequestId id, uint32_t digest, uint32_t mark) {
  return {uint64_t{digest} << 32 | mark, static_cast<uint32_t>(low_bits(~uint64_t{id.high}, 31))};
}
inline bool is_note_of(RequestId entry, RequestId id) { return entry.high == note_for(id, 0, 0).high; }
inline uint32_t digest_in(RequestId note) { return static_cast<uint32_t>(note.low >> 32); }

// A trace is the mark of a write that has no id. Each client keeps at most one in a key.
inline RequestId trace_for(uint64_t client, uint32_t mark) {
  return {client << 32 | mark, static_cast<uint32_t>(client >> 33)};
}
inline bool is_trace_of(RequestId entry, uint64_t client) {
  return same_id(entry, trace_for(client, static_cast<uint32_t>(entry.low)));
}

}  // namespace tessera
