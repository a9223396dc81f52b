// What a shard does once the stamp of a server with one of its copies has lapsed.
//
// Clients write for a few seconds after a keeper's last visit, and no count shows those writes. So a server
// that was put back to a snapshot of that time passes for current. But every acknowledged record is in every
// copy's log, so one that did not go back has it. The shard is therefore fenced, and all its logs are
// replayed. Until then clients find that the copy's epoch word and the server's stamp differ in their
// `lapses`.
#pragma once

#include "keeper/log_io.h"
#include "keeper/shard_term.h"

namespace tessera {

struct Lapse {
  uint32_t member = 0;
  uint16_t lapses = 0;  // As in its stamp.
};

// Of the members with copies. Those of the others are settled at once.
std::vector<Lapse> find_lapses(ShardTerm& owner, const View& view);

// Whether jobs may work on it. One that folded first would take a lost publish for one that was never made.
bool is_vouched_for(ShardTerm& owner, const Copy& copy);

// Whether the copies may be changed now. Not while the attendant has yet to vouch for one of them, nor while
// all of them have lapsed unwatched and one that is out may have what they have lost.
bool may_trust_copies(ShardTerm& owner, const View& view, std::span<const Lapse> lapses, bool can_wait);

// Adds to a sealed log the chunks that only another has, and the damaged frames, each of which may be a write
// that it has lost. The transfer completes the other chunks that both have.
Task<bool> take_missing_chunks(ShardOwner& owner, const Copy& copy, ChunkTable& table, const Copy& other);

// Call it after a replay whose fence came after the lapses were found.
void settle_lapses(ShardTerm& owner, std::span<const Lapse> lapses);

}  // namespace tessera
