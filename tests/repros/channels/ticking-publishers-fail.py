#!/usr/bin/env python3
# Marks: open
"""Game servers that publish on channels of their own, once a tick, have every publish answered OK when
nothing fails.

Each of 100 clients polls ten times a second, and in each tick publishes five bytes for each of its 16
matches. No two share a channel. In the control they put keys of those names instead.
"""

import os
import resource
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

GAMES = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;
using tessera::Request;
using Clock = std::chrono::steady_clock;
long now_ms() { return Clock::now().time_since_epoch() / 1ms; }
std::atomic<long> ok, failed, unknown, refused, waited_ms;

void play(int game, bool puts) {
  tessera::Client client;
  auto next = Clock::now();
  for (int tick = 0, open = 0; tick < 200 || open > 0; ++tick) {
    for (int match = 0; match < 16 && tick < 200; ++match) {
      const std::string name = "match:" + std::to_string(16 * game + match);
      Request event = puts ? Request::put(name, "event") : Request::publish(name, "event");
      client.submit(event.tag(now_ms())) == TESSERA_OK ? ++open : ++refused;
    }
    for (auto results = client.poll(); !results.empty(); results = client.poll()) {
      for (const tessera_result& result : results) {
        ++(result.status == TESSERA_OK ? ok : result.status == TESSERA_UNKNOWN ? unknown : failed);
        --open, waited_ms += now_ms() - result.tag;
      }
    }
    std::this_thread::sleep_until(next += 100ms);
  }
}

int main(int count, char**) {
  std::vector<std::thread> games;
  for (int game = 0; game < 100; ++game)
    games.emplace_back(play, game, count > 1), std::this_thread::sleep_for(11ms);
  for (auto& game : games) game.join();
  std::printf("[%ld, %ld, %ld, %ld, %ld]\n", +ok, +failed, +unknown, +refused,
              waited_ms / (ok + failed + unknown));
}
"""
isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(memory="512MiB") as cluster:
    games = cluster.build(GAMES)
    began, used = time.monotonic(), cluster.cpu_seconds() + sum(os.times()[2:4])
    ok, failed, unknown, refused, mean_ms = cluster.output(games, *["puts"] * CONTROL)
    cores = (cluster.cpu_seconds() + sum(os.times()[2:4]) - used) / (time.monotonic() - began)
verdict(
    failed + unknown == 0,
    f"{ok} ended OK, {failed} failed, {unknown} were unknown and {refused} were refused; the mean wait was"
    f" {mean_ms} ms, and the games and the cluster used {cores:.1f} cores",
)
