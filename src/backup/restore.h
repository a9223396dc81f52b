// Checks a backup file, and writes its keys to a serving cluster.
#pragma once

#include "backup/reader.h"
#include "backup/terms.h"
#include "client/settings.h"

namespace tessera::backup {

// Half the cores, within limits.
unsigned usual_threads();

// Reads the whole file, and returns its number of keys.
uint64_t verify(Reader& file, unsigned threads);

// The collections of a whole source that lack a page, and had not expired by that time.
std::set<std::string> find_broken_collections(Source& source, int64_t time_ms, unsigned threads);

bool cluster_has_keys(const ClientSettings& settings);

// A deleted key remembers its request ids for a while. After a rollback, a request that is sent again must
// take effect again, so they are dropped.
enum class Sweep : uint8_t { kIdsOfAbsentKeys, kAllKeys };
// Removes those of the keys with that prefix of which `goes` holds, and returns their number.
uint64_t sweep(const ClientSettings& settings, Bytes prefix, Sweep kind,
               const std::function<bool(Bytes)>& goes);

uint64_t delete_keys(const ClientSettings& settings, std::vector<std::string> keys);

// The keys that it writes have only the request ids that the source gives. `tally` is right even if it
// throws.
void restore(const ClientSettings& settings, Source& file, unsigned threads, bool overwrite, bool after_loss,
             Restored& tally);

// Throws the Failure that names them, unless there are none. See Restored::broken.
void refuse_broken_collections(const std::string& outcome, const std::set<std::string>& names);

// A collection that has lost a page is a lost key, although its head is there. This scans the cluster for
// those of which `wanted` holds, and gives each what the file has, or else deletes it. `open` begins a pass
// over the file. It returns their number. Those that are broken in the file too stay, and join `tally`.
uint64_t restore_lost_collections(const ClientSettings& settings, const std::function<Source&()>& open,
                                  const std::function<bool(Bytes)>& wanted, unsigned threads,
                                  Restored& tally);

}  // namespace tessera::backup
