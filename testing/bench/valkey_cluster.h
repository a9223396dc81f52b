// A local Valkey cluster with one replica for each primary, without persistence, for as long as it lives.
#pragma once

#include <string>
#include <vector>

#include "bench/run.h"
#include "rig/process.h"

namespace tessera::bench {

struct ValkeyProgram {
  std::string path;
  std::string name;  // Such as "Valkey 9.1.0".
};

// `hint` names the server or its folder. Without one: valkey-server on the PATH, or else redis-server.
ValkeyProgram find_valkey(const std::string& hint);

class ValkeyCluster {
 public:
  ValkeyCluster(const ValkeyProgram& program, uint32_t primaries);

  Connect driver(bool durable) const;
  Roles roles() const { return {{"servers", servers_.running()}}; }

 private:
  rig::TempDir directory_;
  Crew servers_;
  std::vector<uint16_t> primary_ports_;
};

}  // namespace tessera::bench
