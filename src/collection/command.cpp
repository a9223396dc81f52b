#include "collection/command.h"

namespace tessera::collection {

std::array<std::span<const Command>, 5> command_families() {
  return {hash_commands(), set_commands(), sorted_set_commands(), score_algebra_commands(), list_commands()};
}

Bytes name_of_type(uint32_t type) {
  constexpr std::array<Bytes, 5> kNames{"string", "hash", "set", "zset", "list"};
  return type < kNames.size() ? kNames[type] : "unknown";
}

}  // namespace tessera::collection
