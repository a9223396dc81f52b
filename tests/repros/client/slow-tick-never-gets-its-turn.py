#!/usr/bin/env python3
"""A client that polls five times a second gets its turn at a key that another client writes 60 times a
second.

Promises C51 (writers of a hot key take turns by age) and B5. docs/api.md names no least rate of
polling: "one poll a tick costs as many ticks". Trigger: no fault. One client increments a key every 16
ms. Another, which polls every 200 ms, increments it too, and fails every time. Cause:
src/store/contention.cpp:46 clears a priority word, and :33 claims over a claim, after 400 ms and a few
of the waiting writer's own round trips. The slow writer needs four of its own, from asking for priority
to publishing. So from about 8 Hz down its turn is always taken away before it ends, and no wait grows
with its age. At 10 Hz it takes up to 4 s.
"""

import os

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  const bool control = argv[1][0] == '1';
  std::atomic<bool> done = false;
  std::thread match([&] {
    tessera::Client client;
    for (; !done; std::this_thread::sleep_for(16ms))
      (void)client.increment(control ? "another guild" : "guild");
  });
  tessera::Client lobby;
  for (int n = 0; n < 20; ++n) (void)lobby.put("warm:" + std::to_string(n), "x");
  int failed = 0;
  milliseconds longest{0};
  for (int attempt = 0; attempt < 3; ++attempt) {
    const auto start = steady_clock::now();
    if (lobby.submit(tessera::Request::increment("guild"))) return 2;
    std::optional<tessera::Answer> answer;
    for (; !answer; std::this_thread::sleep_for(200ms)) {
      for (const tessera_result& result : lobby.poll()) answer.emplace(result);
    }
    const auto took = duration_cast<milliseconds>(steady_clock::now() - start);
    std::fprintf(stderr, "%s after %ld ms %s\n", tessera_status_name(answer->status), long(took.count()),
                 answer->message.c_str());
    failed += answer->status != TESSERA_OK;
    longest = std::max(longest, took);
  }
  done = true;
  match.join();
  std::printf("[%d, %ld]\n", failed, long(longest.count()));
}
"""

# On a core that they share, a server can answer within the very poll that asked it, which no network does.
*server_cores, game_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, server_cores)
with Cluster(memory="256MiB") as cluster:
    game = cluster.build(GAME)
    os.sched_setaffinity(0, [game_core])
    failed, longest = cluster.output(game, int(CONTROL))
verdict(not failed and longest < 5000, f"{failed} of 3 increments failed, and the slowest took {longest} ms")
