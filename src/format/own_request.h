// How Tessera's own programs ask the library for what it keeps from users. A tessera_request cannot grow, so
// the mark lies in `with_values`. With it:
//
// - a request on one key may name a hidden key
// - an update's or a transaction's function is shown the heads of collections, and may set an item's
//   `reserved_type`
// - a request that ends as TESSERA_INVALID declines its request id
// - a put's `delta` is its value's type
// - a counter's read takes over an unknown addition of `delta`, which the Python package has kept
// - a transaction with a `delta` is brief, and has so many ms to prepare (client/transaction/brief.h)
// - the empty key of a sync of all shards is a key like any other
// - a scan with values gives the heads, and its result's `value` has a byte for each entry's type
//
// tessera_reserved_archives() says whether a key is archived, as far as a client without an I/O thread has
// heard.
#pragma once

#include <chrono>

#include "format/hidden_key.h"

namespace tessera {

constexpr uint32_t kOwnMark = 0xa115ee00;

constexpr bool is_own(const tessera_request& request) { return (request.with_values & ~1U) == kOwnMark; }
constexpr bool wants_values(const tessera_request& request) {
  return request.with_values != 0 && request.with_values != kOwnMark;
}
constexpr tessera_request allow_hidden(tessera_request request) {
  request.with_values = kOwnMark | (wants_values(request) ? 1 : 0);
  return request;
}

constexpr tessera_request make_brief(tessera_request transaction, int64_t prepare_ms) {
  transaction.delta = prepare_ms;
  return allow_hidden(transaction);
}

// Such a function may add these to the `reserved_type` of its first item.
//
// The caller would lose something if the write ended as unknown. So that leaves a trace (format/id_list.h) if
// it has no request id, and outwaits a failover that finds it in doubt.
constexpr uint32_t kAwaitsItsFate = 1 << 8;
// How long it may wait past its deadline. A shard serves again within this time.
constexpr std::chrono::seconds kWaitForFate{10};
// With TESSERA_KEEP: the update is applied and spends its id, though the key keeps its value and its version.
constexpr uint32_t kSpendsItsId = 1 << 9;

// A write's `cursor` needs no mark. This one says that the write carries out a function, which the Python
// package has run by itself. Any higher one is a digest that stands for the write. See client/repeats.h.
constexpr uint64_t kStandsForAFunction = 1;

// A get of a collection fails, so that no user takes its head for a string. The head is its value even so.
constexpr const char* kHoldsCollection = "the key holds a collection, and not a string";
constexpr bool is_head(const tessera_result& get) {
  return get.status == TESSERA_INVALID && get.counter != 0 && get.value.size != 0;
}

}  // namespace tessera
