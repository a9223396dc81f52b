#!/usr/bin/env python3
"""A client that polls once a second gets its turn at a key that another client writes 60 times a second.

This is slow-tick-never-gets-its-turn with a longer tick. The others wait 2 s at most for a writer that has
asked for its turn, which is too little for one that takes a tick for each step.

--control has the other client write another key.
"""

import os

from lib.harness import CONTROL, Cluster, isolate, verdict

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
    for (; !answer; std::this_thread::sleep_for(1000ms)) {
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

isolate()
# On a core that they share, a server can answer within the very poll that asked it, which no network does.
*server_cores, game_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, server_cores)
with Cluster(memory="256MiB") as cluster:
    game = cluster.build(GAME)
    os.sched_setaffinity(0, [game_core])
    failed, longest = cluster.output(game, int(CONTROL))
verdict(not failed, f"{failed} of 3 increments failed, and the slowest took {longest} ms")
