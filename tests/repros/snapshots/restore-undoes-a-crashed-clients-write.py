#!/usr/bin/env python3
"""A home that is put back to a snapshot answers nobody, so no get returns an old value, even if every keeper
is down and the only client that has written since the snapshot crashed just after its answer.

docs/promises.md §1 and §2. Keepers that start afterwards bring the write back. In the control
the client closes.
"""

import os
import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.snapshot import Snapshot, end_connections, freeze

isolate()
GAME = r"""
#include <csignal>
#include <iostream>
#include <tessera/tessera.hpp>

int main(int, char** words) {
  tessera::Client client;
  for (int n = 0; n < 3; ++n)
    if (client.put("gold", "100").status != TESSERA_OK) return 1;
  std::cout << "written" << std::endl;
  std::cin.get();
  if (client.put("gold", "40").status != TESSERA_OK) return 1;
  std::cout << "written" << std::endl;
  if (words[1][0] == '0') std::raise(SIGKILL);
}
"""

with ByHand(servers=3, code="2+1", memory="1GiB", shards=1) as cluster:
    home, program = cluster.pids[cluster.node_at(cluster.home())], cluster.build(GAME)
    game = cluster.spawn(program, int(CONTROL), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert game.stdout.readline() == b"written\n"
    cluster.kill(*cluster.keepers)
    snapshot = Snapshot(home)
    assert game.communicate(b"\n")[0] == b"written\n", "the snapshot outlasted the stamps"
    time.sleep(3)
    freeze(home), snapshot.put_back(), end_connections(home), os.kill(home, signal.SIGCONT)
    got = cluster.run("get", "gold", timeout_ms=4000)
    for keeper in cluster.keepers:
        cluster.boot(keeper)
    later = cluster.run("get", "gold")
verdict(
    b"no keeper" in got.stderr and later.stdout == b"40",
    f"after 40 was acknowledged, a get gave {(got.stdout + got.stderr).decode().strip()!r}, "
    f"and with new keepers {(later.stdout + later.stderr).decode().strip()!r}",
)
