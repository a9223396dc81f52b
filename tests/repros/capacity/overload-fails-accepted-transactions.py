#!/usr/bin/env python3
# Marks: open
"""An overloaded client refuses transactions as busy, so that those which it accepts end in time.

Promise: P34 (docs/api.md#overload). Eight game servers together offer 30,000 saves a second, each a commit of
two puts of 1,200 bytes on keys that nobody else writes. The servers' links of 100 Mbit/s carry far fewer.
Refused saves are dropped, the timeout is the default, and nothing is faulty. In the control each save is two
plain puts, which overloads the links too.
"""

import subprocess
import sys

from lib.harness import CONTROL, Cluster, isolate, verdict

GAMES = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;
int main(int, char** argv) {
  const bool plain = std::string(argv[1]) == "puts";
  std::atomic<long> applied = 0, refused = 0, failed = 0, unknown = 0;
  std::vector<std::thread> games;
  for (int game = 0; game < 8; ++game) games.emplace_back([&, game] {
    tessera::Client client;
    const std::string value(1200, 'v');
    const auto count = [&](auto wait) {
      for (const tessera_result& result : client.poll(wait))
        ++(result.status == TESSERA_OK ? applied : result.status == TESSERA_UNKNOWN ? unknown : failed);
    };
    int next = 0;
    const auto key = [&] { return "t:" + std::to_string(game * 12500 + next++ % 12500); };
    for (auto tick = steady_clock::now(), end = tick + 30s; tick < end;) {
      for (int n = 0; n < 188; ++n) {
        const std::string a = key(), b = key();
        const std::vector<Request> steps{Request::put(a, value), Request::put(b, value)};
        const bool taken = plain
            ? client.submit(steps[0]) == TESSERA_OK && client.submit(steps[1]) == TESSERA_OK
                                 : client.submit(Request::transaction(steps)) == TESSERA_OK;
        if (!taken) ++refused, next -= 2;
      }
      for (tick += 50ms; steady_clock::now() < tick;) count(tick - steady_clock::now());
    }
    while (client.stats().in_flight > 0) count(100ms);
  });
  for (std::thread& game : games) game.join();
  std::printf("{\"applied\": %ld, \"refused\": %ld, \"failed\": %ld, \"unknown\": %ld}\n", applied.load(),
              refused.load(), failed.load(), unknown.load());
}
"""
isolate()
subprocess.run("ip link set lo mtu 9000".split(), check=True)

with Cluster(memory="512MiB") as cluster:
    games = cluster.build(GAMES)
    cluster.fill("t:", 100_000, 1200)
    cluster.run("wait")
    rules = ["qdisc add dev lo root handle 1: htb default 99"]
    ports = [server["address"].rpartition(":")[2] for server in cluster.status()["servers"]]
    for n, (port, way) in enumerate(((port, way) for port in ports for way in ("sport", "dport")), 1):
        rules += [
            f"class add dev lo parent 1: classid 1:{n} htb rate 100mbit burst 64k quantum 10000",
            f"qdisc add dev lo parent 1:{n} bfifo limit 600k",
            f"filter add dev lo parent 1: protocol ip u32 match ip {way} {port} 0xffff flowid 1:{n}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)
    saves = cluster.output(games, "puts" if CONTROL else "commits")
if not saves["refused"]:
    sys.exit(f"there was no overload: {saves}")
verdict(saves["failed"] + saves["unknown"] == 0, f"saves: {saves}")
