// How the gateway runs commands on paged collections with the library's pages. See format/own_request.h too.
//
// The library discards a run of an own update's or transaction's function that has missed a page, and calls
// the function again once it has fetched that. A get's answer may lack pages too, and is then rehearsed.
//
// tessera_reserved_page_cache() gives the client's PageCache, which lasts as long as that and is for the
// thread that polls it. It is null if there is an I/O thread.
#pragma once

#include "format/own_request.h"

namespace tessera {

namespace collection {
class PageCache;
}

// A rehearsal calls the function on what its key holds, until a run has missed no page. The result is that of
// a get, except that a head is TESSERA_OK. It takes an admitted get's place, so it is never refused as busy.
constexpr tessera_request rehearsal_of(tessera_bytes key, tessera_update_fn function, void* context) {
  return allow_hidden(
      {.op = TESSERA_COLLECTION_GET, .key = key, .update = function, .update_context = context});
}
constexpr bool is_rehearsal(const tessera_request& request) {
  return request.op == TESSERA_COLLECTION_GET && is_own(request) && request.update != nullptr &&
         request.key.size <= TESSERA_MAX_KEY_BYTES;
}

}  // namespace tessera
