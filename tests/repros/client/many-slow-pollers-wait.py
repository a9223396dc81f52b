#!/usr/bin/env python3
"""When 100 clients that poll every 50 ms each increment one key, none of them waits for 10 s.

Writers of one key take turns. If each turn takes several ticks, the last one's wait passes its deadline.
The control has 10.
"""

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  std::vector<tessera::Client> clients(std::stoi(argv[1]));
  std::atomic<int> failed = 0;
  std::vector<std::jthread> games;
  for (tessera::Client& client : clients) {
    games.emplace_back([&] {
      if (client.submit(tessera::Request::increment("score"))) std::exit(2);
      for (; client.stats().in_flight > 0; std::this_thread::sleep_for(50ms)) {
        for (const tessera_result& result : client.poll()) failed += result.status != TESSERA_OK;
      }
    });
  }
  games.clear();
  std::printf("%d\n", failed.load());
}
"""

CLIENTS = 10 if CONTROL else 100
with Cluster(memory="256MiB") as cluster:
    failed = cluster.output(cluster.build(GAME), CLIENTS)
verdict(not failed, f"{failed} of {CLIENTS} increments reached their deadline of 10 s")
