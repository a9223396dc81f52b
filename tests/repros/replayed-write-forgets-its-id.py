#!/usr/bin/env python3
"""A request id is remembered for ten minutes after a late failover has applied its write.

A purchase with a timeout of an hour is logged as its home dies, and the keepers are paused for 15 minutes.
Their failover then applies it, and another client sends it again at once. In the control they are paused for
20 s. This takes 16 minutes.
"""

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

isolate()
with ByHand(servers=4, code="2+1", shards=1) as cluster:

    def game():
        process = cluster.spawn(cluster.build(BUY), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline() == "open\n"
        return process

    shard = cluster.status()["shards"][0]
    at = {address: cluster.processes[server] for server, address in cluster.addresses.items()}
    home, standby = at[shard["home"]], at[shard["standbys"][0]]
    keepers = [cluster.processes[keeper] for keeper in cluster.keepers]
    first = game()
    for process in (*keepers, standby):
        process.send_signal(signal.SIGSTOP)
    first.stdin.close()
    time.sleep(0.3)
    home.kill(), home.wait()
    standby.send_signal(signal.SIGCONT)
    time.sleep(20 if CONTROL else 905)
    assert first.poll() is None
    for keeper in keepers:
        keeper.send_signal(signal.SIGCONT)
    answers = [first.stdout.read(), game().communicate("")[0]]
    gold = must(cluster, "get", "gold")
verdict(gold == "100", f"one order of 100 gold, sent again as soon as it was applied, gave {gold}: {answers}")
