#!/usr/bin/env python3
"""A drain fails no write of a game that polls 4 to 10 times a second and has its keys to itself.

Each move cuts the game's one connection to the home, and so ends its attempts in all shards. The next move
comes before a game that takes one step a tick has connected, taken a chunk and committed.

The cluster has the default 8 shards. The control drains nothing.
"""

import json
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must

GAME = r"""
#include <csignal>
#include <iostream>
#include <map>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
volatile sig_atomic_t stop;
int main(int, char** words) {
  signal(SIGTERM, [](int) { stop = 1; });
  const milliseconds tick(atoi(words[1]));
  tessera::Client client;
  if (!client.is_open()) return 2;
  std::map<uint64_t, steady_clock::time_point> began;
  long longest = 0, failed = 0;
  std::string why;
  for (uint64_t n = 0; !stop || !began.empty(); std::this_thread::sleep_for(tick)) {
    for (int i = 0; i < 20 && !stop; ++i, ++n) {
      const std::string key = std::string(words[1]) + ":" + std::to_string(n % 5000);
      if (client.submit(tessera::Request::increment(key, 1).tag(n)) == TESSERA_OK)
        began[n] = steady_clock::now();
    }
    for (bool more = true; std::exchange(more, false);) {
      for (const tessera_result& result : client.poll()) {
        more = true;
        longest = std::max<long>(longest, (steady_clock::now() - began[result.tag]) / 1ms);
        began.erase(result.tag);
        if (result.status == TESSERA_OK) continue;
        ++failed;
        why = std::string(tessera_status_name(tessera_status(result.status))) + ": " + result.message;
      }
    }
  }
  std::cout << "{\"tick_ms\": " << tick.count() << ", \"longest_ms\": " << longest
            << ", \"failed\": " << failed << ", \"why\": \"" << why << "\"}";
}
"""

isolate()
with ByHand(servers=7, memory="4GiB", shards=8, apart=True) as cluster:
    game = cluster.build(GAME)
    time.sleep(3)
    games = [cluster.spawn(game, tick, stdout=subprocess.PIPE) for tick in (100, 125, 167, 200, 250)]
    time.sleep(6)
    time.sleep(12) if CONTROL else must(cluster, "drain", cluster.home(), timeout_s=90)
    for each in games:
        each.terminate()
    results = [json.loads(each.communicate()[0]) for each in games]
    print(*results, sep="\n")
    if any("failover to" in (cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers):
        sys.exit("a server was failed over")
failed = sum(result["failed"] for result in results)
verdict(not failed, f"{failed} writes failed; the longest took {max(r['longest_ms'] for r in results)} ms")
