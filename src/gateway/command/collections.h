// What the commands on hashes and on sets have in common.
#pragma once

#include "gateway/command/scan_options.h"

namespace tessera::gateway {

// Positions in a collection.
using Picks = std::vector<uint32_t>;

Collection set_of(Args members);

// Picks up to `count` different entries at random. A negative count picks that many, with repeats.
Picks pick_at_random(const Collection& from, int64_t count);

// HDEL and SREM.
template <ValueType Type>
void erase_entries(Args args, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(cell.erase_all(Type, set_of(args.from(1)))));
}

// HLEN and SCARD.
template <ValueType Type>
void count_entries(Args /*args*/, Cell& cell, Reply& reply) {
  reply.integer(static_cast<int64_t>(cell.collection(Type).size()));
}

// HEXISTS and SISMEMBER.
template <ValueType Type>
void has_entry(Args args, Cell& cell, Reply& reply) {
  reply.integer(cell.collection(Type).find(args[1]) ? 1 : 0);
}

// HSCAN and SSCAN. A collection is read whole, so the first call returns all of it.
void scan_entries(Args args, Cell& cell, Reply& reply, ValueType type);

}  // namespace tessera::gateway
