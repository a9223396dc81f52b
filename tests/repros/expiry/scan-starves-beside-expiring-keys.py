#!/usr/bin/env python3
"""KEYS and a backup end promptly while games keep setting short-lived keys again after they have expired.

Promise 4 (there is no fault here) and docs/backup.md ("both run while the cluster serves"). A page failed
as a whole if any one of its keys has expired and has a writer's claim on it (finalize_expiry gives
kTrouble; settle and read_page in src/client/read/scan.cpp), and each new try meets other such keys. 120
game loops at 20 ticks a second take cooldowns of 300 ms with "put if absent". In the control they put the
same keys as often, with a life of 60 s.
"""

import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, verdict

GAMES = r"""
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int, char** words) {
  const bool control = words[1][0] == 'T';
  std::vector<std::jthread> games;
  for (int game = 0; game < 120; ++game) {
    std::this_thread::sleep_for(5417us);
    games.emplace_back([=] {
      tessera::Client client;
      for (int n = 0;; std::this_thread::sleep_for(50ms)) {
        for (int i = 0; i < 4; ++i) {  // Each player's turn comes twice a second.
          const std::string key = "cooldown:" + std::to_string(game) + ":" + std::to_string(n++ % 40);
          auto put = tessera::Request::put(key, "1");
          (void)client.submit(control ? put.expire_after(60s).if_present()
                                      : put.if_absent().expire_after(300ms));
          if (control && n <= 40) (void)client.submit(tessera::Request::put(key, "1"));
        }
        while (!client.poll().empty()) continue;
      }
    });
  }
}
"""

with Cluster(memory="256MiB") as cluster:
    redis = Resp(cluster.gateway())
    redis.all(("SET", f"player:{n}", "x") for n in range(2000))
    cluster.spawn(cluster.build(GAMES), CONTROL)
    time.sleep(4)
    start = time.monotonic()
    assert redis.all([("GET", "player:1")] * 20, depth=1) == [b"x"] * 20
    print(f"a GET takes {(time.monotonic() - start) * 50:.1f} ms")
    keys = [each[:11] if isinstance(each := redis("KEYS", "*"), str) else len(each) for _ in range(3)]
    start, backup = time.monotonic(), cluster.start("backup", cluster.dir / "backup")
    try:
        ended = f"exited with {backup.wait(30)} after {time.monotonic() - start:.1f} s"
    except subprocess.TimeoutExpired:
        ended = "had not ended after 30 s"
    prompt = backup.poll() == 0 and time.monotonic() - start < 10
verdict(prompt and "UNAVAILABLE" not in keys, f"KEYS gave {keys}, and the backup of under 7,000 keys {ended}")
