// Copies every key of a serving cluster to a file.
#pragma once

#include "backup/writer.h"
#include "client/settings.h"

namespace tessera::backup {

// Returns the number of keys. The caller commits the file.
uint64_t save(ClientSettings settings, Writer& file, unsigned threads);

}  // namespace tessera::backup
