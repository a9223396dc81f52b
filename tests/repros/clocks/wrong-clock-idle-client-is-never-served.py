#!/usr/bin/env python3
"""A client whose machine's clock is wrong waits for a stamp only at first, so its later gets are answered
at once.

A client that is 2 s ahead makes a get every 3 s, with a timeout of 100 ms. So it seldom sees a stamp rise
while it waits. The control has a right clock.
"""

import subprocess

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.wrong_clock import SHIM

isolate()
GAMES = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main() {
  std::atomic<int> never = 0, failed = 0;
  const auto start = steady_clock::now() + 1s;
  std::vector<std::jthread> games;
  for (int n = 0; n < 10; ++n) games.emplace_back([&, n] {
    tessera::Client client({.timeout = 100ms});
    int served = 0;
    for (int turn = 0; turn < 8; ++turn) {
      std::this_thread::sleep_until(start + n * 50ms + turn * 3s);
      const bool found = client.get("sword").found();
      if (turn > 1) found ? ++served : ++failed;
    }
    never += served == 0;
  });
  games.clear();
  std::printf("[%d, %d]\n", never.load(), failed.load());
}
"""
with Cluster(memory="256MiB") as cluster:
    cluster.run("put", "sword", "sharp").check_returncode()
    shim = cluster.dir / "shim.so"
    words = ["cc", "-shared", "-fPIC", f"-DAHEAD={0 if CONTROL else 2}", "-xc", "-", "-o", shim]
    subprocess.run(words, input=SHIM, check=True)
    never, failed = cluster.output("env", f"LD_PRELOAD={shim}", cluster.build(GAMES))
verdict(
    never == 0,
    f"{never} of 10 clients were never answered after their second get;" f" {failed} of 60 such gets failed",
)
