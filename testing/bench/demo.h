#pragma once

namespace tessera::bench {

// Runs the main job, sized to this machine, on a local cluster, and kills a server half-way.
void demo(double seconds);

}  // namespace tessera::bench
