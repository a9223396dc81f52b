// Requests that carry a command on a collection. One that reads runs on what a get finds. One that changes
// its key runs in that key's plan, like an increment. Either leaves its reply in the string that is its
// `update_context`, where only the last run's counts.
#pragma once

#include "client/job.h"

namespace tessera {

class Cluster;
class Engine;

struct CommandEffect {
  Cause cause;
  bool changes = false;
  uint8_t type = TESSERA_STRING;
  std::string head;  // Empty if the key is removed.
};

CommandEffect run_command(const Submission& request, const KeyContents& contents, uint64_t seed);
inline std::string& reply_of(const Submission& request) {
  return *static_cast<std::string*>(request.update_context);
}

Task<> read_collection(Engine& engine, Cluster& cluster, std::unique_ptr<Submission> request);

}  // namespace tessera
