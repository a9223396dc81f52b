// When a request that has met trouble should stop waiting, and report that its key is lost.
#pragma once

#include "client/job.h"
#include "client/routing/shard.h"
#include "client/settings.h"

namespace tessera {

// Waiting cannot cure these two, so they are reported at once.
// Only a keeper gives a record up. A firewall refuses connections as a server that has ended does.
inline constexpr Cause kServersGone{
    TESSERA_LOST,
    "the key's record is lost, since more of its servers have ended than the erasure code covers",
    Cause::Kind::kRecordGone};
inline constexpr Cause kRecordGone{
    TESSERA_LOST, "the key's record is lost, and only a restore can bring it back", Cause::Kind::kRecordGone};
inline constexpr Cause kShardGone{TESSERA_LOST,
                                  "the key's shard has lost its data, and only a restore can bring it back"};

// Whether this client may not call a key absent because the index lacks it. Ask before reading the index,
// since a restore may bring the key back and finish in between.
bool doubts_absence(Shard& shard, Bytes key);
// What such a key answers, once the index has been read.
Cause cause_of_doubt(Shard& shard, Bytes key);

// Whether all of the shard's keys answer "lost" to such a client.
bool is_shut_out(const ClientSettings& settings, const View& view);

// Whether the job should end now, with Job::delay as the cause.
bool is_hopeless(Shard& shard, Job& job);
// Whether the whole shard has lost its data. If it seems so, this asks a server whether that is still true.
Task<bool> is_gone(Shard& shard);
// Whether too many of the processes that held the slot's record have ended for it ever to be decoded.
bool record_is_gone(Shard& shard, Slot slot);

}  // namespace tessera
