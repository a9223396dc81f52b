// A shard that has lost its index or blocks may also have lost the writes that it had not yet sent to the
// archive. The other shards have gone on, and cannot be taken back, so a refill can only say which
// transactions that has torn.
#pragma once

#include "archive/snapshot.h"

namespace tessera::archiver {

// Sentences for the operator, and none if every transaction is whole. `snapshot` has each key's last state in
// the streams of that line, and the wish describes the cluster that is to be refilled.
std::vector<std::string> find_tears(const Snapshot& snapshot, const Line& line, const Wish& wish,
                                    const ForEach& for_each);

// The shards whose lost blocks may have held later values than their files have. Only this tells an old copy
// of a folder from the folder while its archiver does not answer.
std::vector<uint32_t> find_older_than_lost(const Snapshot& snapshot, const Line& line, const Wish& wish);

}  // namespace tessera::archiver
