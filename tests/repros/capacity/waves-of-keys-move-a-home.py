#!/usr/bin/env python3
"""With no fault and no command, no write ends as unknown before its deadline.

api.md, "How a write ends": that takes a server that fails or is taken out. But the number of homes follows
the present size of the shard's own index. Where the logs and indexes take about a third of a server, a wave
of keys so moves a home, and every move leaves writes in doubt. In the control the cluster is created with the
larger number of homes.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

WAVES = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main() {
  tessera::Client client;
  for (bool puts = true;; puts = !puts) {
    for (int first = 0; first < 330000; first += 500) {
      std::vector<std::string> keys;
      std::vector<tessera::Request> writes;
      for (int n = first; n < first + 500; ++n) keys.push_back("match:" + std::to_string(n));
      for (const std::string& key : keys)
        writes.push_back(puts ? tessera::Request::put(key, "x") : tessera::Request::erase(key));
      (void)client.call_all(writes);
    }
    std::this_thread::sleep_for(std::chrono::seconds(3));
  }
}
"""
GAME = r"""
#include <iostream>
#include <random>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int, char** words) {
  tessera::Client client;
  std::random_device random;
  int unknown = 0;
  for (const auto end = steady_clock::now() + 60s; steady_clock::now() < end;) {
    for (int n = 0; n < 20; ++n) {
      const std::string key = "gold:" + std::to_string(random() % 600);
      (void)client.submit(tessera::Request::increment(key, 1).timeout(1h));
    }
    for (const tessera_result& result : client.poll()) unknown += result.status == TESSERA_UNKNOWN;
    std::this_thread::sleep_for(milliseconds(atoi(words[1])));
  }
  std::cout << unknown;
}
"""

isolate()
with ByHand(servers=5, code="2+1", shards=2, homes=4 if CONTROL else 1) as cluster:
    waves, game = cluster.build(WAVES), cluster.build(GAME)
    cluster.spawn(waves)
    games = [cluster.spawn(game, tick, stdout=subprocess.PIPE) for tick in (16, 50, 50, 100)]
    homes, moves = [shard["home"] for shard in cluster.status()["shards"]], 0
    while games[-1].poll() is None:
        time.sleep(1)
        before, homes = homes, [shard["home"] for shard in cluster.status()["shards"]]
        moves += sum(one != other for one, other in zip(before, homes))
    unknown = sum(int(each.communicate()[0]) for each in games)
    assert not any("failover to" in (cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)
verdict(
    not unknown,
    f"in a minute with no fault, homes moved {moves} times, and {unknown} increments ended as unknown",
)
