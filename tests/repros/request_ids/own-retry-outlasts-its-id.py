#!/usr/bin/env python3
# Marks: long
"""One call with a request id takes effect at most once, however long it waits.

docs/promises.md, on an unacknowledged write. One whose fate is hidden runs again if it has an id, which is
safe only while the key remembers that id.

A purchase with a timeout of an hour is logged as its home dies, and the failover applies it. Its game is
paused for 15 minutes, after which another writes the key twice. Nobody sends anything again. In the control
the pause is 20 s. This takes 16 minutes.
"""

import os
import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must

BUY = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client({.timeout = std::chrono::hours(1)});
  if (client.put("other", "so that it has a chunk").status != TESSERA_OK) return 2;
  std::cout << "open" << std::endl, std::cin.get();
  const auto answer = client.increment("gold", 100, "order-81");
  std::cout << tessera_status_name(answer.status) << (answer.repeated ? " (repeated)" : "");
}
"""
EARN = r"""
#include <tessera/tessera.hpp>
int main() { return tessera::Client().increment("gold", 1).status; }
"""

isolate()
with ByHand(servers=4, code="2+1", shards=1) as cluster:
    buy, earn = cluster.build(BUY), cluster.build(EARN)
    game = cluster.spawn(buy, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert game.stdout.readline() == "open\n"
    shard = cluster.status()["shards"][0]
    at = {address: cluster.processes[server] for server, address in cluster.addresses.items()}
    home, standby = at[shard["home"]], at[shard["standbys"][0]]
    keepers = [cluster.processes[keeper] for keeper in cluster.keepers]
    for process in (*keepers, standby):
        process.send_signal(signal.SIGSTOP)
    for process in (*keepers, standby):
        os.waitpid(process.pid, os.WUNTRACED)
    game.stdin.close()
    time.sleep(0.3)
    game.send_signal(signal.SIGSTOP)
    home.kill(), home.wait()
    for process in (standby, *keepers):
        process.send_signal(signal.SIGCONT)
    assert must(cluster, "get", "gold") == "100" and game.poll() is None
    time.sleep(20 if CONTROL else 905)
    for _ in range(2):
        assert cluster.spawn(earn).wait() == 0
    game.send_signal(signal.SIGCONT)
    answer = game.stdout.read()
    gold = must(cluster, "get", "gold")
verdict(
    gold == "102", f"one call that adds 100, and two that add 1, gave {gold}; the first ended as {answer}"
)
