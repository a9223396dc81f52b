#!/usr/bin/env python3
"""A client that shares a wrong time with one group expires nothing, if the other groups are up and in reach.

docs/promises.md excuses this only while "the other groups leave it unanswered for a second". Here they answer
at once. They have had a rolling restart while the client was idle, so its polls of the old processes fail.

While the games are idle, their clock and those of group 0 step 10 minutes ahead. In the control no server is
restarted.
"""

import subprocess
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import SteppingMachines

WRONG = "memd-0", "memd-1", "memd-2"
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
int main(int, char** words) {
  tessera::Client client;
  if (!client.get(words[1]).found()) return 2;
  std::getchar();
  std::printf("%d", client.get(words[1]).absent());
}
"""

isolate()
with SteppingMachines(WRONG) as cluster:
    game = cluster.build(GAME)
    store, keys = Resp(cluster.gateway(threads=1)), [f"match:{n}" for n in range(300)]
    assert set(store.all(("SET", key, "owner", "EX", 500) for key in keys)) == {"OK"}
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    games = [cluster.spawn(*cluster.ahead, game, key, **pipes) for key in keys[:20]]
    time.sleep(3)
    for server in () if CONTROL else cluster.servers[3:]:
        cluster.kill(server), cluster.boot(server), cluster.wait_whole(40)
    cluster.step()
    time.sleep(5)
    assert store("MGET", *keys) == [b"owner"] * 300
    for each in games:
        each.stdin.close()
    absent = sum(int(each.stdout.read()) for each in games)
    time.sleep(1)
    gone = store("MGET", *keys).count(None)
verdict(
    not absent and not gone,
    f"{absent} of 20 games found their key absent; {gone} of 300 keys with 7 minutes to live are gone",
)
