#include "collection/command.h"

#include <array>

namespace tessera::collection {

const std::vector<Command>& all_commands() {
  static const auto all = [] {
    std::vector<Command> commands;
    for (const auto family :
         {hash_commands(), set_commands(), sorted_set_commands(), score_algebra_commands(), list_commands()})
      commands.insert(commands.end(), family.begin(), family.end());
    return commands;
  }();
  return all;
}

Bytes name_of_type(uint32_t type) {
  constexpr std::array<Bytes, 5> kNames{"string", "hash", "set", "zset", "list"};
  return type < kNames.size() ? kNames[type] : "unknown";
}

}  // namespace tessera::collection
