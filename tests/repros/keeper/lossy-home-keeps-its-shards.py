#!/usr/bin/env python3
# Marks: long
"""A home whose link loses many packets is replaced, as a silent one is, before requests wait for 10 s.

The home's link loses 30% of its packets each way for up to five minutes. The control loses them all.

Such a server answers enough probes not to count as silent, while clients' connections back off for seconds.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
PROGRAM = r"""
// Sixteen clients make one put at a time. Prints how many ended OK, and how many waited 10 s.
#include <atomic>
#include <iostream>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main() {
  std::vector<tessera::Client> clients(16);
  std::atomic<long> ok = 0, failed = 0, next = 0;
  std::cout << "open" << std::endl;
  std::vector<std::jthread> threads;
  for (tessera::Client& client : clients) {
    threads.emplace_back([&] {
      const std::string key = "player:" + std::to_string(next++);
      for (const auto end = steady_clock::now() + 300s; steady_clock::now() < end && failed == 0;) {
        const std::vector<tessera::Request> put{tessera::Request::put(key, "saved")};
        const auto began = steady_clock::now();
        ok += client.call_all(put)[0].status == TESSERA_OK;
        failed += steady_clock::now() - began > 9900ms;
        std::this_thread::sleep_for(20ms);
      }
    });
  }
  threads.clear();
  std::cout << ok << ' ' << failed;
}
"""

with ByHand(apart=True, clients=1) as cluster:
    host = cluster.ips[cluster.node_at(cluster.home())]
    game = cluster.spawn(*cluster.inside["client-0"], cluster.build(PROGRAM), stdout=subprocess.PIPE)
    game.stdout.readline()
    time.sleep(1)
    chance = "" if CONTROL else "numgen random mod 100 lt 30"
    rules = "add table ip f\nadd chain ip f f { type filter hook forward priority 0; }\n"
    rules += "".join(f"add rule ip f f ip {end} {host} {chance} drop\n" for end in ("saddr", "daddr"))
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    ok, failed = map(int, game.stdout.read().split())
verdict(failed == 0, f"{ok} puts ended OK, and {failed} reached their deadline of 10 s")
