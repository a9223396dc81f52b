#!/usr/bin/env python3
"""A memory server stays within its `--memory` plus 0.4% and 64 MiB when many clients read at once.

Promise: P160 (docs/configuration.md#tessera-memd). A server accepts a cgroup of just that size, where the
kernel kills it if it takes more, and all servers meet the same load. 600 game servers each get a map of 2 MB,
as at the start of an event. Each server sends at 1 Gbit/s, and traffic is encrypted, as between machines. No
get fails and nothing is faulty. The script counts only the process's own pages, and not its sockets. In the
control the same clients get 1,200 bytes.
"""

import subprocess
import time
from pathlib import Path

from lib.harness import CONTROL, Cluster, isolate, verdict

GAMES = r"""
#include <atomic>
#include <barrier>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int, char** argv) {
  const int games = std::stoi(argv[1]);
  std::atomic<int> right = 0;
  std::barrier start(games);
  std::vector<std::thread> threads;
  for (int n = 0; n < games; ++n) {
    std::this_thread::sleep_for(10ms);
    threads.emplace_back([&, n] {
      tessera::Client client;
      (void)client.get("map:" + std::to_string(n % 8));  // It connects to the servers.
      auto token = start.arrive();
      start.wait(std::move(token));
      right += client.get(argv[2] + std::to_string(n % 8)).found();
    });
  }
  for (std::thread& thread : threads) thread.join();
  std::printf("{\"right\": %d}\n", right.load());
}
"""
isolate()
CLIENTS, REGION_MIB = 600, 256
ALLOWED_MIB = 64 + REGION_MIB * 0.004
subprocess.run("ip link set lo mtu 1500".split(), check=True)


def peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024 - REGION_MIB


with Cluster(memory=f"{REGION_MIB}MiB", prefault=True) as cluster:
    config = cluster.dir / "cluster.toml"
    config.write_text('encryption = "always"\n' + config.read_text())
    cluster.fill("map:", 8, 1200), cluster.fill("big:", 8, 2_000_000)
    games = cluster.build(GAMES)
    time.sleep(3)
    rules = ["qdisc add dev lo root handle 1: htb default 99 r2q 1000"]
    for n, server in enumerate(cluster.status()["servers"], 1):
        port = server["address"].rpartition(":")[2]
        rules += [
            f"class add dev lo parent 1: classid 1:{n} htb rate 1gbit burst 256k",
            f"qdisc add dev lo parent 1:{n} bfifo limit 4mb",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{n}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)
    right = cluster.output(games, CLIENTS, "map:" if CONTROL else "big:")["right"]
    peaks = [peak_mib(pid) for node, pid in sorted(cluster.pids.items()) if node.startswith("memd")]
verdict(
    max(peaks) <= ALLOWED_MIB,
    f"beside their regions the servers took {peaks} MiB, of {ALLOWED_MIB:.0f}; {right} of {CLIENTS} gets"
    " succeeded",
)
