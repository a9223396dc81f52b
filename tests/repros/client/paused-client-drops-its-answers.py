#!/usr/bin/env python3
"""A client that is paused for 1.5 s reads the answers that arrived meanwhile, and so knows the fate of its
writes.

Promise C13: a write ends as unknown only when its deadline passes, or a failure or a planned move hides
its fate. Trigger: SIGSTOP and SIGCONT of a client, as from a debugger or a container's freezer, while
others write the same counters. No server, keeper or connection fails, and the pause is far from the
deadline (10 s) and from the cut (3 s). The control pauses it for 0.5 s. Cause: the pause makes
epoll_pwait2 return EINTR, which src/net/poller.cpp:35 takes for "nothing is ready".
src/net/loop.cpp:128 then runs the timers, and the silence timer (src/verbs/link.cpp:49) hangs up on
servers whose answers are waiting in the socket.
"""

import json
import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>

int main(int, char** argv) {
  std::atomic<bool> done = false;
  std::atomic<int> applied = 0, unknown = 0;
  std::vector<std::thread> games;
  for (int number = 0; number < 16; ++number) {
    games.emplace_back([&, key = "score:" + std::to_string(number)] {
      tessera::Client client;
      for (; !done; std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(argv[1])))) {
        const tessera::Answer answer = client.increment(key);
        applied += answer.status == TESSERA_OK;
        if (answer.status == TESSERA_UNKNOWN && unknown++ == 0)
          std::fprintf(stderr, "%s\n", answer.message.c_str());
      }
    });
  }
  std::getchar();
  done = true;
  for (std::thread& game : games) game.join();
  std::printf("[%d, %d]\n", +applied, +unknown);
}
"""

with Cluster(memory="256MiB") as cluster:
    game = cluster.build(GAME)
    paused, other = (
        cluster.spawn(game, gap_ms, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for gap_ms in (0, 50)
    )
    for _ in range(10):
        time.sleep(0.3)
        paused.send_signal(signal.SIGSTOP)
        time.sleep(0.5 if CONTROL else 1.5)
        paused.send_signal(signal.SIGCONT)
    applied, unknown = json.loads(paused.communicate()[0])
    other.communicate()
    failovers = sum("failover to" in log.read_text() for log in (cluster.dir / "logs").glob("keeper*"))
if failovers:
    sys.exit("a server was dropped, so this run shows nothing")
verdict(
    not unknown, f"{unknown} increments ended as unknown in 10 pauses, beside {applied} that were applied"
)
