#!/usr/bin/env python3
# Marks: test
"""In a game server that has closed descriptors 0 to 2, what is printed to standard error never enters a
connection to the store.
"""

import signal
import subprocess

from lib.harness import CONTROL, Cluster, verdict

SOURCE = r"""
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>

int main(int, char** argv) {
  if (*argv[1] == '1') close(0), close(1), close(2);
  for (int match = 0; match < 20; ++match) {
    tessera::Client client;
    for (int n = 0; n < 20; ++n) {
      if (client.put("player:" + std::to_string(n), "online").outcome() != tessera::Outcome::kApplied)
        return 1;
      for (int line = 0; line < 3; ++line)
        std::fprintf(stderr, "player %d has joined the match\n", n), usleep(1000);
    }
  }
}
"""
with Cluster(memory="256MiB") as cluster:
    code = cluster.spawn(cluster.build(SOURCE), int(not CONTROL), stderr=subprocess.DEVNULL).wait(40)
verdict(
    code == 0,
    (
        f"the game server was killed by {signal.Signals(-code).name}"
        if code < 0
        else f"the game server exited with {code}"
    ),
)
