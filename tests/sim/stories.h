// Short runs that each set up one race or fault by hand. A story throws a Violation if the store fails it.
#pragma once

#include <vector>

#include "stage.h"

namespace tessera::sim {

struct Story {
  std::string name;
  void (*play)(Stage& stage);
  Stage::Cast cast;
  std::vector<std::string_view> catches;  // Mutants.
};

// Writers that race, stall and lose their connections.
std::vector<Story> write_stories();
// Servers and keepers that fail, and damaged memory.
std::vector<Story> upkeep_stories();
// Damage to a log, its table or a checkpoint, with a crash before anything has repaired it.
std::vector<Story> damage_stories();
// Requests that wait: behind a silent server, or for one key on a slow link and after a fault.
std::vector<Story> wait_stories();
// Lone gets of keys that are new to their client, and its copy of the index.
std::vector<Story> cold_stories();
// Writers that outrun folding.
std::vector<Story> overload_stories();
// Planned moves, which pause one shard of a group at a time.
std::vector<Story> turn_stories();
// A segment table that is full.
std::vector<Story> table_stories();
// An etcd that goes back, and an operator who goes by status.
std::vector<Story> control_stories();

inline void expect(bool holds, const std::string& what) {
  if (!holds) throw Violation("broken promise: " + what);
}

inline Request putting(std::string key, std::string value) {
  return {.op = TESSERA_PUT, .key = std::move(key), .value = std::move(value)};
}

}  // namespace tessera::sim
