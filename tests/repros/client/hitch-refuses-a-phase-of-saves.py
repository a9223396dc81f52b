#!/usr/bin/env python3
"""A client's limit after a stall of its own is soon gone, also if its saves run in a phase of their own.

A game ticks at 60 Hz. Each tick gets 200 keys and waits for them. Once a second it then saves 30 players, and
waits for that. One tick stalls for 0.6 s while its gets are in flight. The control has no long tick.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  const bool hitch = argv[1][0] == 'T';
  tessera::Client client;
  for (int n = 0; n < 200; ++n) (void)client.put("k" + std::to_string(n), "saved");
  int refused = 0, asked = 0, flying = 0;
  double last = 0;
  auto since = steady_clock::now();
  const auto wait = [&] {
    while (flying > 0) flying -= client.poll(5ms).size();
  };
  for (int tick = 0; tick < 900; ++tick) {
    for (int n = 0; n < 200; ++n)
      flying += client.submit(tessera::Request::get("k" + std::to_string(n))) == TESSERA_OK;
    if (hitch && tick == 130) {
      std::signal(SIGALRM, [](int) { usleep(600000); });
      ualarm(150, 0), since = steady_clock::now() + 600ms;
    }
    wait();
    for (int n = 0; n < 30 && tick % 60 == 59; ++n, ++asked) {
      if (client.submit(tessera::Request::put("k" + std::to_string(n), "saved")) == TESSERA_OK) ++flying;
      else ++refused, last = duration<double>(steady_clock::now() - since).count();
    }
    wait();
    std::this_thread::sleep_for(16ms);
  }
  std::printf("[%d, %d, %.1f]\n", refused, asked, last);
}
"""

isolate()
with Cluster(memory="512MiB", shards=1, silence_ms=3000) as cluster:
    refused, asked, last = cluster.output(cluster.build(GAME), not CONTROL)
verdict(last < 4, f"{refused} of {asked} puts were refused as BUSY, the last {last} s after the long tick")
