#!/usr/bin/env python3
"""A client that dies in mid-write holds up other writers of the key for about 10 ms and four round trips.

Promise C50. A game process that polls once a tick increments a key that a quick client also increments,
and is killed. Often all writes of the key then stop for 0.4 s. The control lets the game finish its
write before the kill.

Cause: a writer that has lost for 20 ms takes the key's priority word, and others stand back until that
is stale, which takes kMostPatience, 400 ms, and twelve round trips (src/store/contention.cpp:46). Only
claims get the documented 10 ms.
"""


from lib.harness import CONTROL, Cluster, verdict

WRITERS = r"""
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  const bool in_mid_write = argv[1][0] == '1';
  for (int trial = 0; trial < 12; ++trial) {
    const std::string key = "score:" + std::to_string(trial);
    if (fork() == 0) {
      tessera::Client game;
      for (int tick = 0, flying = 0; tick < 20 + trial || (flying && !in_mid_write); ++tick) {
        if (!flying) flying = !game.submit(tessera::Request::increment(key));
        flying -= game.poll().size();
        std::this_thread::sleep_for(16ms);
      }
      raise(SIGKILL);
    }
    tessera::Client quick;
    milliseconds longest{};
    for (const auto end = steady_clock::now() + 1200ms; steady_clock::now() < end;) {
      const auto start = steady_clock::now();
      if (quick.increment(key).status) return 2;
      longest = std::max(longest, duration_cast<milliseconds>(steady_clock::now() - start));
    }
    std::printf("%c%ld", trial ? ',' : '[', long(longest.count())), std::fflush(stdout);
  }
  std::puts("]");
}
"""

with Cluster(memory="256MiB") as cluster:
    waits = sorted(cluster.output(cluster.build(WRITERS), int(not CONTROL)))
long = sum(wait > 300 for wait in waits)
verdict(
    long < 3,
    f"{long} of {len(waits)} deaths held up the key for over 300 ms; the longest waits were {waits} ms",
)
