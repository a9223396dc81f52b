#!/usr/bin/env python3
"""One client's writes to one key keep their order through a failover, so a delete never removes the put
that was submitted after it.

Promises C32 and B1. A game loop that polls once a tick submits `erase(key)` and then `put(key, ...)`
with a request id, for keys that do not exist yet. Another client only keeps renewing those keys'
expiry. One memory server, the home, is killed. Both writes end as applied, and the key is gone. With
`--drain` nothing fails: the home is only drained. Any write that is refused at first will do in place
of the delete, such as a false condition or an update that keeps the value.

Cause: a plan is `repeatable` if every write that it applies has an id, whatever it refused
(src/store/plan.cpp:136). When later writes hide the record's fate, the whole job is planned afresh
(src/store/write_doubt.cpp:121). The put then finds its id, and the delete, which had found nothing, now
runs against the put's own value.
"""

import sys

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;
using tessera::Request;

int main(int, char** argv) {
  constexpr int kEachTick = 10;
  const int keys = kEachTick * std::stoi(argv[1]), fatal_tick = std::stoi(argv[2]);
  const auto key = [](int n) { return "inventory:" + std::to_string(n); };
  std::atomic<int> begun = 0;
  std::atomic<bool> over = false;
  std::thread renewer([&] {
    tessera::Client client;
    while (!over) {
      for (int end = begun, n = std::max(0, end - 200); n < end; ++n)
        (void)client.submit(Request::change_expiry(key(n)).expire_after(1h));
      while (!client.poll(tessera::Client::kWhileInFlight).empty()) {
      }
    }
  });

  tessera::Client game;
  std::vector<int> status(2 * keys, -1);
  for (int tick = 0, ended = 0; ended < 2 * keys; ++tick) {
    for (int n = begun; n < (tick + 1) * kEachTick && n < keys; begun = ++n) {
      if (game.submit(Request::erase(key(n)).tag(2 * n)) ||
          game.submit(Request::put(key(n), "sword").request_id("order-1").tag(2 * n + 1)))
        std::exit(2);
    }
    for (const tessera_result& result : game.poll()) status[result.tag] = result.status, ++ended;
    std::this_thread::sleep_for(16ms);
    if (tick == fatal_tick && std::system(argv[3])) std::exit(2);
    std::this_thread::sleep_for(17ms);
  }
  over = true, renewer.join();

  int applied = 0, gone = 0;
  for (int n = 0; n < keys; ++n) {
    if (status[2 * n + 1] != TESSERA_OK || status[2 * n] == TESSERA_UNKNOWN) continue;
    ++applied, gone += game.get(key(n)).absent();
  }
  std::printf("[%d, %d]\n", gone, applied);
}
"""

DRAIN = "--drain" in sys.argv
gone = applied = 0
for tick in range(20, 26):  # Writes go in step, so it matters which tick the pause falls on.
    with Cluster(memory="256MiB") as cluster:
        game, home = cluster.build(GAME), cluster.home()
        trigger = (
            "true"
            if CONTROL
            else (
                f"'{cluster.tessera}' drain {home} --no-wait >/dev/null 2>&1 &"
                if DRAIN
                else f"kill -9 {cluster.pids[cluster.node_at(home)]}"
            )
        )
        more = cluster.output(game, 150 if DRAIN else 30, tick, trigger)
    print(f"at tick {tick}: {more[0]} gone")
    gone, applied = gone + more[0], applied + more[1]
verdict(not gone, f"{gone} of {applied} acknowledged puts were removed by the delete that came before them")
