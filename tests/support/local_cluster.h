// A cluster of real processes for one test. rig/cluster.h has what it can do.
#pragma once

#include "rig/cluster.h"
#include "support/process.h"

namespace tessera::support {

class LocalCluster : public rig::Cluster {
 public:
  // `flags` go to `tessera up`. Throws if that fails.
  explicit LocalCluster(const Arguments& flags = {"--memory", "256MiB"});
  // Prints the keepers' logs if the test has failed.
  ~LocalCluster();
};

}  // namespace tessera::support
