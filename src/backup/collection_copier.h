// Writes a source's large collections to a cluster that serves. See "Pages" in docs/protocol.md.
//
// A head comes only after its pages, and after their sync if it is archived. Its levels get new ids, as those
// of a RENAME do, since a sweep that has once found a level unneeded may delete its pages at any later time.
// Only a head whose key answers "lost" keeps them. No sweep judges such a key, and most of its pages are
// usually still there.
#pragma once

#include "backup/page_catalog.h"
#include "backup/terms.h"
#include "client/settings.h"

namespace tessera::backup {

// It leaves a key alone if the source lacks one of its pages, and names it in the tally. If the key has
// nothing to keep and a loss is open, it gets what there is, and so goes on answering "lost".
void copy_collections(const ClientSettings& settings, const PageCatalog& catalog, Source& source,
                      const Terms& terms, Restored& tally);

// A source's head as a restore writes it with the same levels, whose pages bear this time.
std::string head_with_its_levels(Bytes head, int64_t began_ms);

}  // namespace tessera::backup
