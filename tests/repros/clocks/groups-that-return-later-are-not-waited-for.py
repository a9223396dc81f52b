#!/usr/bin/env python3
"""Two wrong clocks of nine expire nothing, while every server answers and the client's own clock is right.

docs/promises.md, on clocks.

Games open while cut off from the other two groups, and get a key with no expiry 2 s later. The cut ends, and
their next get comes 10 s after that, when those groups answer 50 ms late.
In the control they leave out the first get.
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
  if (words[2]) (void)client.call(tessera::Request::get("motd").timeout(std::chrono::milliseconds(1200)));
  std::puts("idle"), std::fflush(stdout), std::getchar();
  std::printf("%d", client.get(words[1]).absent());
}
"""


def signal_others(number):
    for server in cluster.servers[3:]:
        os.kill(cluster.pids[server], number)


def open_games():
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    games = [
        cluster.spawn(*cluster.inside["client-0"], game, key, *["early"] * (not CONTROL), **pipes)
        for key in keys[:20]
    ]
    assert all(each.stdout.readline() == b"open\n" for each in games)
    return games


class Apart(WrongMachines):
    def boot(self, node, members=None):
        network = self.inside[node]
        self.spawn = lambda *words, **options: WrongMachines.spawn(
            self, *network * (node in self.servers), *words, **options
        )
        super().boot(node, members)
        del self.spawn


isolate()
with Apart(WRONG, apart=True, clients=1) as cluster:
    game = cluster.build(GAME)
    store, keys = Resp(cluster.gateway(threads=1)), [f"match:{n}" for n in range(300)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    cluster.cut(["client-0"], cluster.servers[3:])
    games = open_games()
    time.sleep(2)
    for each in games:
        each.stdin.write(b"\n"), each.stdin.flush()
    assert all(each.stdout.readline() == b"idle\n" for each in games)
    cluster.heal()
    time.sleep(10)
    assert store("MGET", *keys) == [b"owner"] * 300
    signal_others(signal.SIGSTOP)
    for each in games:
        each.stdin.close()
    time.sleep(0.05)
    signal_others(signal.SIGCONT)
    absent = sum(int(each.stdout.read()) for each in games)
    time.sleep(1)
    gone = store("MGET", *keys).count(None)
verdict(
    not absent and not gone,
    f"{absent} of 20 games found their key absent; {gone} of 300 keys with 5 minutes to live are gone",
)
