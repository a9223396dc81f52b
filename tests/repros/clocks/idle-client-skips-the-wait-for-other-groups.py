#!/usr/bin/env python3
"""A client that shares a wrong time with one group expires nothing, if the others answer within a second.

promises.md §2. A get that comes 1.0 to 1.1 s after the
last roll call queues polls for the other groups, and returns before they are sent. They stay unsent while the
client is idle, which must not pass for silence of those servers.

While the games are idle, their clock and those of group 0 step 10 minutes ahead. As they wake, the other six
servers pause for 0.8 s. In the control the games' last get before the idle time is left out.
"""

import os
import signal
import subprocess
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import SteppingMachines

WRONG = "memd-0", "memd-1", "memd-2"
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int, char** words) {
  tessera::Client client;
  for (int pause : {0, 100, 2500, 1040}) {
    if (pause == 1040 && words[2][0] == 'T') break;
    std::this_thread::sleep_for(milliseconds(pause));
    (void)client.get(words[1]);
  }
  std::getchar();
  std::printf("%d", client.get(words[1]).absent());
}
"""


isolate()
with SteppingMachines(WRONG, silence_ms=3000) as cluster:
    game = cluster.build(GAME)
    store, keys = Resp(cluster.gateway(threads=1)), [f"match:{n}" for n in range(300)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    games = [cluster.spawn(*cluster.ahead, game, key, CONTROL, **pipes) for key in keys[:20]]
    time.sleep(5)
    cluster.step()
    time.sleep(5)
    assert store("MGET", *keys) == [b"owner"] * 300
    for server in cluster.servers[3:]:
        os.kill(cluster.pids[server], signal.SIGSTOP)
    for each in games:
        each.stdin.close()
    time.sleep(0.8)
    for server in cluster.servers[3:]:
        os.kill(cluster.pids[server], signal.SIGCONT)
    absent = sum(int(each.stdout.read()) for each in games)
    time.sleep(1)
    gone = store("MGET", *keys).count(None)
verdict(
    not absent and not gone,
    f"{absent} of 20 games found their key absent;"
    f" {gone} of 300 keys with 5 minutes to live are gone for all",
)
