#!/usr/bin/env python3
# Marks: long
"""A request id is remembered for ten minutes after its write was applied, also if that write had to wait.

A purchase with a timeout of an hour waits while the servers are paused for 15 minutes. It is applied when
they wake, and another client sends it again at once. In the control they are paused for 20 s. This takes 16
minutes.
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

    first = game()
    for server in cluster.servers:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    first.stdin.close()
    time.sleep(20 if CONTROL else 905)
    assert first.poll() is None
    for server in cluster.servers:
        cluster.processes[server].send_signal(signal.SIGCONT)
    answers = [first.stdout.read()]
    applied_at = time.monotonic()
    answers.append(game().communicate("")[0])
    gold = must(cluster, "get", "gold")
    gap = time.monotonic() - applied_at
verdict(
    gold == "100",
    f"one order of 100 gold, sent again {gap:.0f} s after it was applied, gave {gold}: {answers}",
)
