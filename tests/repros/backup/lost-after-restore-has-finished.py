#!/usr/bin/env python3
"""Once a restore has finished, a client that kept running reads the restored keys, and is not told that they
are lost.

docs/backup.md, "After a power cut": applications may keep running, and need no restart. Every server loses
its memory. Ten clients each get 1,000 keys at once while those answer "lost", and again after the restore has
exited with 0. In the control they get them only afterwards. is_gone in src/client/read/outage.cpp once asked
only before its first try whether the shard awaits a restore.
"""

import subprocess
import sys

from lib.harness import CONTROL, Cluster, isolate, until, verdict
from lib.membership import census, must, start_again

# For each line of input, gets every key and prints how many are lost.
PROGRAM = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  std::vector<std::string> keys;
  std::vector<tessera::Request> gets;
  for (int n = 0; n < 1000; ++n) keys.push_back("k" + std::to_string(n));
  for (const auto& key : keys) gets.push_back(tessera::Request::get(key));
  for (std::string line; std::getline(std::cin, line);) {
    int lost = 0;
    for (const auto& answer : client.call_all(gets)) lost += answer.status == TESSERA_LOST;
    std::cout << lost << std::endl;
  }
}
"""


def lost_for(game):
    print(file=game.stdin, flush=True)
    return int(game.stdout.readline())


isolate()
Cluster.has_backup = True
with Cluster(memory="512MiB") as cluster:
    census(cluster, "put", "k", 1000, 100)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    games = [cluster.spawn(cluster.build(PROGRAM), **pipes) for _ in range(10)]
    if any(lost_for(game) for game in games):
        sys.exit("keys are lost before the power cut")
    must(cluster, "backup", cluster.dir / "backup", threads=1)
    for node in [cluster.signal(node) for node in list(cluster.pids) if node.startswith("memd")]:
        start_again(cluster, node)
    until(lambda: b"shard 3" in cluster.run("accept-loss").stdout, 20, "the keepers find the empty servers")
    must(cluster, "accept-loss", yes=True, timeout_s=30)
    if not CONTROL and {lost_for(game) for game in games} != {1000}:
        sys.exit("a key did not answer lost")
    must(cluster, "restore", cluster.dir / "backup", keep_existing=True, without_archive=True, threads=1)
    must(cluster, "wait", timeout_s=20)
    lost = [lost_for(game) for game in games]
    print("asked again:", [lost_for(game) for game in games])
verdict(
    not any(lost), f"gets that answer lost after the restore has finished, of 1000 for each client: {lost}"
)
