#!/usr/bin/env python3
"""One client's writes to one key keep their order through a failover, so a delete never removes what a
later, acknowledged write of the same client stored.

Promise: C32 (and so B1, C10). docs/api.md: "one client's writes to one key keep their order". Trigger:
a game loop that polls once a tick submits erase(pot) and then increment(pot, 100) with a request id.
The pot is new, so the erase finds nothing. Other players add to pots that exist. One memory server is
killed. With --drain nothing fails: a home is drained. Cause: src/store/plan.cpp:131-137 calls a plan
repeatable if every write that it *applied* has an id, and forgets those that it refused. When later
writes hide the record's fate, src/store/write_doubt.cpp:121-132 plans all the requests afresh. The
increment is then a repeat, and the erase that came before it runs now, after it.
"""

import subprocess
import sys

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

constexpr int kEachTick = 12;
std::string key(int pot) { return "pot:" + std::to_string(pot); }

int main(int, char** argv) {
  const int victim = std::stoi(argv[1]);  // 0 in the control.
  const int ticks = std::stoi(argv[3]), pots = ticks * kEachTick;
  std::atomic<int> opened = 0;
  std::atomic<bool> over = false;
  std::vector<long> added(pots), unsure(pots);

  std::thread players([&] {
    tessera::Client client;
    while (!over) {
      std::vector<std::string> keys;
      std::vector<Request> bets;
      const int end = opened, first = std::max(0, end - 16 * kEachTick);
      for (int pot = first; pot < end; ++pot) keys.push_back(key(pot));
      for (const std::string& name : keys) bets.push_back(Request::increment(name, 1).if_present());
      int pot = first;
      for (const tessera::Answer& bet : client.call_all(bets)) {
        added[pot] += bet.status == TESSERA_OK;
        unsure[pot++] += bet.status == TESSERA_UNKNOWN;
      }
      std::this_thread::sleep_for(2ms);
    }
  });

  tessera::Client host;
  std::vector<int> erased(pots, -1), staked(pots, -1);
  for (int tick = 0; tick < ticks || host.stats().in_flight > 0; ++tick) {
    for (int i = 0; i < kEachTick && tick < ticks; ++i) {
      const int pot = opened;
      if (host.submit(Request::erase(key(pot)).tag(2 * pot))) return 2;
      if (host.submit(Request::increment(key(pot), 100).request_id("stake").tag(2 * pot + 1))) return 2;
      ++opened;
    }
    for (const tessera_result& result : host.poll())
      (result.tag % 2 ? staked : erased)[result.tag / 2] = result.status;
    std::this_thread::sleep_for(25ms);
    if (victim && tick == std::stoi(argv[2])) kill(victim, SIGKILL);
    std::this_thread::sleep_for(25ms);
  }
  over = true;
  players.join();

  int acknowledged = 0, wiped = 0;
  long gold = 0;
  for (int pot = 0; pot < pots; ++pot) {
    if (staked[pot] != TESSERA_OK) continue;
    ++acknowledged;
    const tessera::Answer now = host.get(key(pot));
    if (!now.found() && !now.absent()) return 2;
    if (now.found() && std::stol(now.value) >= 100 + added[pot]) continue;
    if (!wiped++) {
      std::fprintf(stderr, "%s: erase -> %s, then increment by 100 -> ok, %ld bets -> ok; get -> %s\n",
                   key(pot).c_str(), tessera_status_name(tessera_status(erased[pot])), added[pot],
                   now.found() ? now.value.c_str() : "absent");
    }
    gold += 100 + added[pot];
  }
  std::printf("[%d, %d, %ld]\n", acknowledged, wiped, gold);
}
"""

total = [0, 0, 0]
for tick in range(20, 26):
    with Cluster(memory="256MiB") as cluster:
        game = cluster.build(GAME)
        drains = "--drain" in sys.argv and not CONTROL
        if drains:
            cluster.spawn(
                "sh",
                "-c",
                'sleep 0.7; exec "$@"',
                "sh",
                *cluster.command("drain", cluster.home()),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        figures = cluster.output(
            game,
            0 if CONTROL or drains else cluster.pids[cluster.node_at(cluster.home())],
            tick,
            160 if drains else 40,
        )
    total = [a + b for a, b in zip(total, figures)]
    if total[1]:
        break
verdict(
    not total[1],
    (
        f"{total[1]} of {total[0]} acknowledged stakes, with {total[2]} gold, were deleted by the erase that"
        " was submitted before them"
    ),
)
