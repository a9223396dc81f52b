#!/usr/bin/env python3
"""A write that a failed allocation ended as unknown takes no effect once the client's next write of the key
has been answered.

docs/promises.md, 3. A game puts a new key while the standby is paused for a moment. It is at its limit of
memory, so its submit of a large value is refused, and the put ends as unknown. It erases the key, which
answers "absent". Then the home crashes.
In the control the game has memory enough, and the put ends as unknown at its deadline.
"""

import os
import signal
import subprocess

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

GAME = r"""
#include <sys/resource.h>
#include <iostream>
#include <tessera/tessera.hpp>
using namespace std::chrono_literals;
using tessera::Request;
int main(int words, char**) {
  tessera::Client client;
  const std::string replay(4 << 20, 'x');
  std::cout << "open" << std::endl, std::cin.get();
  if (client.put("other", "so that it has a chunk").status != TESSERA_OK) return 2;
  std::cout << "warm" << std::endl, std::cin.get();
  if (client.submit(Request::put("lock", "mine").timeout(200ms)) != TESSERA_OK) return 2;
  if (!client.poll(100ms).empty()) return 2;
  if (words == 1) {
    rlimit limit{1 << 20, RLIM_INFINITY};
    setrlimit(RLIMIT_AS, &limit);
    if (client.submit(Request::put("replay", replay)) != TESSERA_BUSY) return 2;
    limit.rlim_cur = RLIM_INFINITY, setrlimit(RLIMIT_AS, &limit);
  }
  std::cout << tessera_status_name(tessera_status(client.poll(1s)[0].status)) << std::endl, std::cin.get();
  std::cout << tessera_status_name(client.erase("lock").status) << std::endl, std::cin.get();
  std::cout << tessera_status_name(client.get("lock").status) << std::endl;
}
"""


def step():
    print(file=game.stdin, flush=True)
    return game.stdout.readline().strip()


isolate()
with ByHand(servers=4, code="2+1", shards=1) as cluster:
    shard = cluster.status()["shards"][0]
    home, standby = cluster.node_at(shard["home"]), cluster.pids[cluster.node_at(shard["standbys"][0])]
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    game = cluster.spawn(cluster.build(GAME), *["enough"] * CONTROL, **pipes)
    assert game.stdout.readline() == "open\n" and step() == "warm"
    os.kill(standby, signal.SIGSTOP), os.waitpid(standby, os.WUNTRACED)
    put = step()
    os.kill(standby, signal.SIGCONT)
    erase = step()
    cluster.kill(home)
    get = step()
    assert put == "unknown" and erase in ("ok", "absent") and get in ("ok", "absent"), (put, erase, get)
verdict(
    get == "absent", f"the put ended as {put}, the erase after it as {erase}, and a get after that as {get}"
)
