// What the commands on collections need beside their cells. Each thread has its own.
#pragma once

#include "collection/page.h"

namespace tessera::gateway {

struct CollectionContext {
  collection::PageCache* pages = nullptr;  // Of the thread's client.
  // A batch starts each of its runs with the same draws, or each would miss other pages.
  Random draws{0};
  Random seeds{0};
};
inline thread_local CollectionContext collection_context;

}  // namespace tessera::gateway
