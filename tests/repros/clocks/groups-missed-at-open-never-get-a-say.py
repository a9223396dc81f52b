#!/usr/bin/env python3
"""Two wrong clocks of nine expire nothing, while every server answers and the client's own clock is right.

docs/promises.md, on clocks. Games open while the other two groups are paused for 3 s, and so lack their
shards. Their first get comes 10 s after the pause. In the control they open after the pause.
"""

import os
import signal
import subprocess
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import WrongMachines

WRONG = "memd-0", "memd-1"
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
int main(int, char** words) {
  tessera::Client client;
  if (!client.is_open()) return 2;
  std::puts("open"), std::fflush(stdout), std::getchar();
  std::printf("%d", client.get(words[1]).absent());
}
"""


def signal_others(number):
    for server in cluster.servers[3:]:
        os.kill(cluster.pids[server], number)


def open_games():
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    games = [cluster.spawn(game, key, **pipes) for key in keys[:20]]
    assert all(each.stdout.readline() == b"open\n" for each in games)
    return games


isolate()
with WrongMachines(WRONG, silence_ms=10000) as cluster:
    game = cluster.build(GAME)
    store, keys = Resp(cluster.gateway(threads=1)), [f"match:{n}" for n in range(300)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    signal_others(signal.SIGSTOP)
    games = None if CONTROL else open_games()
    time.sleep(3 if CONTROL else 1)
    signal_others(signal.SIGCONT)
    games = games or open_games()
    time.sleep(10)
    assert store("MGET", *keys) == [b"owner"] * 300
    for each in games:
        each.stdin.close()
    absent = sum(int(each.stdout.read()) for each in games)
    time.sleep(1)
    gone = store("MGET", *keys).count(None)
verdict(
    not absent and not gone,
    f"{absent} of 20 games found their key absent; {gone} of 300 keys with 5 minutes to live are gone",
)
