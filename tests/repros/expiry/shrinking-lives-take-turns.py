#!/usr/bin/env python3
# Marks: open
"""One client's pipelined writes of a key end in time, also if each gives it a shorter life.

A game polls 30 times a second. It submits 1,000 increments of one key, each with a relative life of some
hours, a second less than the last. Each gets a record and round trips of its own, so most reach their
deadline, with no fault and no rival. In the control the lives grow, and the writes share a record.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  const seconds step = argv[1][0] == '1' ? 1s : -1s;
  tessera::Client client;
  for (int n = 0; n < 1000; ++n) {
    if (client.submit(tessera::Request::increment("hits").expire_after(3h + (n * step)))) return 2;
  }
  int failed = 0;
  for (; client.stats().in_flight > 0; std::this_thread::sleep_for(33ms)) {
    for (const tessera_result& result : client.poll()) failed += result.status != TESSERA_OK;
  }
  std::printf("%d\n", failed);
}
"""

isolate()
with Cluster(memory="256MiB") as cluster:
    failed = cluster.output(cluster.build(GAME), int(CONTROL))
verdict(not failed, f"{failed} of 1000 accepted increments reached their deadline of 10 s")
