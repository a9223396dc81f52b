#!/usr/bin/env python3
# Marks: open
"""Game servers that subscribe to one channel at the same moment all succeed, when nothing fails.

Each of 300 clients polls ten times a second. In the control each subscribes to a channel of its own.
"""

import resource

from lib.harness import CONTROL, Cluster, isolate, verdict

GAMES = r"""
#include <atomic>
#include <cstdio>
#include <latch>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;
constexpr int kGames = 300;
std::atomic<int> ok, failed;
std::latch opened(kGames);

void play(int game, std::string channel) {
  tessera::Client client;
  opened.arrive_and_wait(), std::this_thread::sleep_for(game * 333us);
  if (client.submit(tessera::Request::subscribe(channel)) != TESSERA_OK) std::abort();
  for (; ok + failed < kGames; std::this_thread::sleep_for(100ms)) {
    for (const tessera_result& result : client.poll()) ++(result.status == TESSERA_OK ? ok : failed);
  }
}

int main(int count, char**) {
  std::vector<std::thread> games;
  for (int game = 0; game < kGames; ++game) {
    games.emplace_back(play, game, "config" + (count > 1 ? std::to_string(game) : ""));
    std::this_thread::sleep_for(7ms);
  }
  for (auto& game : games) game.join();
  std::printf("[%d, %d]\n", +ok, +failed);
}
"""
isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(memory="512MiB") as cluster:
    ok, failed = cluster.output(cluster.build(GAMES), *["own"] * CONTROL)
verdict(failed == 0, f"{ok} subscriptions ended OK, and {failed} failed")
