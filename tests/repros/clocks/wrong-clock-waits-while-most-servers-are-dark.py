#!/usr/bin/env python3
"""A game whose own clock is wrong gets the keys of a healthy group at once while a larger group is dark.

The larger group of two is silent. A game whose clock is 5 s ahead opens, and every 3 s gets or puts a key of
the healthy group, with a timeout of 500 ms. In the control its clock is right.
"""

import os
import signal
import subprocess

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.racked import Racked
from lib.wrong_clock import with_clock_ahead

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;
using tessera::Request;
int main(int, char** words) {
  const std::chrono::milliseconds gap(atoi(words[1])), timeout(atoi(words[2]));
  tessera::Client client({.io_thread = words[3][0] == '1'});
  if (!client.is_open()) return 2;
  std::string key;
  for (int n = 0; key.empty(); ++n)
    if (client.call(Request::get("k" + std::to_string(n)).timeout(1500ms)).found())
      key = "k" + std::to_string(n);
  for (int n = 0; n < 9; ++n) {
    std::this_thread::sleep_for(gap);
    const auto start = std::chrono::steady_clock::now();
    const auto answer = client.call((n % 2 ? Request::put(key, "v") : Request::get(key)).timeout(timeout));
    // The first idle time has its one wait with any clock.
    const int took = int((std::chrono::steady_clock::now() - start) / 1ms);
    if (n) std::printf("%s:%d ", tessera_status_name(answer.status), took);
  }
}
"""
MIXES = [(3000, 500, 0)] + [
    (g, t, i)
    for g, t, i in [(600, 500, 0), (1200, 500, 0), (2000, 500, 0), (3000, 500, 1), (3000, 5000, 0)]
    if os.environ.get("MORE")
]
isolate()
with Racked(groups="0001111", code="2+1", shards=4, memory="256MiB") as cluster:
    game = cluster.build(GAME)
    assert set(Resp(cluster.gateway(threads=1)).all(("SET", f"k{n}", "v") for n in range(100))) == {"OK"}
    for server in cluster.servers[3:]:
        os.kill(cluster.pids[server], signal.SIGSTOP)
    clock = () if CONTROL else with_clock_ahead(cluster.dir, 5)
    games = [cluster.spawn(*clock, game, *mix, stdout=subprocess.PIPE, text=True) for mix in MIXES]
    ends = [each.communicate()[0].split() for each in games]
    for mix, each in list(zip(MIXES, ends))[1:]:
        print(mix, *each)
    assert len(ends[0]) == 8
failed = sum(not end.startswith("ok") for end in ends[0])
verdict(
    failed <= 1, f"{failed} of 8 requests for a healthy group's key failed (status:ms): {' '.join(ends[0])}"
)
