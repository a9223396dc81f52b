// A backup takes lost keys back in time, while the others stay. That leaves in part each later transaction
// that has changed keys of both kinds, and nothing that survives tells which those were.
#pragma once

#include "backup/reader.h"
#include "cli/open_loss.h"

namespace tessera::cli {

// The shards whose lost keys may have shared a transaction with a key that is not lost.
std::vector<const View*> find_shards_that_may_tear(const OpenLoss& loss);

// It throws a Failure if there is such a shard, unless `allows_torn`. Then it prints the backup's keys that
// may have had a part. Lost keys that are newer than the backup have no name.
void admit_torn_keys(const ClientSettings& settings, const OpenLoss& loss, backup::Source& backup,
                     unsigned threads, bool allows_torn);

}  // namespace tessera::cli
