#!/usr/bin/env python3
"""When clients use up the memory servers' descriptors, status does not call the data unreadable or the
cluster down, and keepers that restart can go on folding.

Each server may have 64, and 80 clients arrive. The control has 10. On 7f6d071, src/net/tcp.cpp:187
stops accepting, keeps none back for keepers, and logs nothing.
"""

import resource
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict

SOURCE = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** argv) {
  std::vector<std::jthread> fleet;
  for (int i = 0; i < atoi(argv[1]); ++i)
    fleet.emplace_back([] {
      for (;; std::this_thread::sleep_for(std::chrono::milliseconds(200)))
        for (tessera::Client client; client.is_open();
             std::this_thread::sleep_for(std::chrono::milliseconds(200)))
          (void)client.get("k" + std::to_string(rand() % 20000));
    });
}
"""

isolate()
with ByHand(silence_ms=2000, open_chunk_ms=10_000) as cluster:
    cluster.load("put", "k", 20_000, 1200)
    fleet, store = cluster.build(SOURCE), Resp(cluster.gateway(unordered=True, threads=1, timeout_ms=3000))

    def put():
        return sum(
            reply != "OK" for reply in store.all(("SET", f"save:{n}", b"x" * 100_000) for n in range(100))
        )

    put(), store.all(("GET", f"k{n}") for n in range(2000))
    for server in cluster.servers:
        resource.prlimit(cluster.pids[server], resource.RLIMIT_NOFILE, (64, 64))
    cluster.spawn(fleet, 10 if CONTROL else 80)
    time.sleep(6)
    status = cluster.run("status")
    health = (status.stdout + status.stderr).decode().partition("\n")[0].removeprefix("Health").strip()
    print(f"meanwhile {put()} of 100 puts of a connected client fail")
    for keeper in cluster.keepers:
        cluster.kill(keeper), time.sleep(1), cluster.boot(keeper), time.sleep(4)
    failed = next((count for _ in range(20) if (count := put())), 0)
    print(
        *((cluster.dir / f"{node}.log").read_text().splitlines()[-1] for node in ("keeper-1", "memd-0")),
        sep="\n",
    )
verdict(
    not failed and "UNREADABLE" not in health and "is down" not in health,
    f"status says '{health}'; after a restart of each keeper, {failed} of 100 puts fail",
)
