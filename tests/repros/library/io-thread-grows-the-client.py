#!/usr/bin/env python3
"""A client with an I/O thread stays within the 32 MB of docs/scale.md, as one without does, when its
values differ in size.

A thread keeps up to 4 MiB of freed blocks of each of 80 sizes before it passes any on
(src/base/pool.h:22), and here one thread allocates what the other frees. A job system that submits on
one thread and polls on another grows alike.
"""


from lib.harness import CONTROL, Cluster, verdict

PROGRAM = r"""
#include <cstdio>
#include <fstream>
#include <random>
#include <tessera/tessera.hpp>

int main(int, char** argv) {
  tessera::Client client({.io_thread = argv[1][0] == '1'});
  std::mt19937 random;
  const std::string value(2200, 'v');
  long failed = 0, size, pages;
  for (int tick = 0; tick < 1200;
       ++tick) {  // A minute of one of the brief's game servers, without the sleeps.
    int waiting = 0;
    for (int n = 0; n < 970; ++n) {
      const std::string key = "player:" + std::to_string(random() % 5000);
      waiting += client.submit(random() % 100 < 85
                                   ? tessera::Request::get(key)
                                   : tessera::Request::put(key, {value.data(), 200 + random() % 2000})) ==
                 TESSERA_OK;
    }
    while (waiting > 0) {
      for (const tessera_result& result : client.poll(std::chrono::milliseconds(1)))
        --waiting, failed += result.status > TESSERA_ABSENT;
    }
  }
  std::ifstream("/proc/self/statm") >> size >> pages;
  std::printf("{\"resident\": %ld, \"failed\": %ld}\n", pages / 256, failed);
}
"""

with Cluster(memory="256MiB") as cluster:
    result = cluster.output(cluster.build(PROGRAM), int(not CONTROL))
verdict(
    result["resident"] <= 32 and not result["failed"],
    f"the process has {result['resident']} MiB after 1,200 ticks with values of 200 to 2,200 bytes",
)
