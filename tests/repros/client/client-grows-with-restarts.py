#!/usr/bin/env python3
"""A busy client's memory does not grow with each memory server that restarts."""

import os
import signal
import subprocess
from pathlib import Path

from lib.harness import CONTROL, Cluster, until, verdict

RESTARTS = 90
# For each line that it reads, it saves 2,000 players of 1,200 bytes, and loads them again.
CLIENT = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  const std::string value(1200, 'x');
  std::vector<std::string> keys;
  std::vector<tessera::Request> puts;
  for (int n = 0; n < 2000; ++n) keys.push_back("player:" + std::to_string(n));
  for (const std::string& key : keys) puts.push_back(tessera::Request::put(key, value));
  for (std::string line; std::getline(std::cin, line);) {
    for (int round = 0; round < 3; ++round) client.call_all(puts), client.multi_get(keys);
    std::cout << client.stats().connections << std::endl;
  }
}
"""

with Cluster(servers=6, memory="256MiB", silence_ms=100) as cluster:
    client = cluster.spawn(cluster.build(CLIENT), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    sizes = []
    for _ in range(10 + RESTARTS):
        if not CONTROL:
            node = cluster.node_at(cluster.home())
            os.kill(int((cluster.dir / "pids" / f"{node}.pid").read_text()), signal.SIGKILL)
            until(lambda: cluster.run("start", node, dir=cluster.dir).returncode == 0, 5, "the server starts")
        until(lambda: cluster.status()["whole"], 20, "the cluster is whole")
        print(file=client.stdin, flush=True)
        assert client.stdout.readline()
        sizes.append(
            int(Path(f"/proc/{client.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
        )
print("MiB resident after every tenth round:", sizes[9::10])
grown = sizes[-1] - sizes[-1 - RESTARTS]
verdict(grown < 8, f"the client grew by {grown} MiB over {RESTARTS} rounds, after 10 to warm up")
