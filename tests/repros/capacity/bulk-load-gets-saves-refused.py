#!/usr/bin/env python3
"""A bulk load slows only inserts. So a game beside it, with 200 new keys a second and a few hundred small
puts in flight at most, has none of its saves of existing keys refused.

docs/sizing.md. In the control, the game makes as many puts, but none is of a new key.
"""

import subprocess
from pathlib import Path

from lib import harness
from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  using namespace std::chrono_literals;
  tessera::Client client;
  const auto began = std::chrono::steady_clock::now();
  long made = 0, flying = 0, most = 0, refused = 0, fewest = 0;
  const auto put = [&](const std::string& key) {
    const bool accepted = client.submit(tessera::Request::put(key, "sixteen bytes...")) == TESSERA_OK;
    most = std::max(most, flying += accepted);
    return accepted;
  };
  for (int tick = 0; tick < 4000; ++tick) {
    if (!put("old" + std::to_string(tick % 1000))) fewest = refused++ ? std::min(fewest, flying) : flying;
    for (int n = 0; n < 2; ++n, ++made)
      put(words[1][0] == '1' ? "new" + std::to_string(made) : "old" + std::to_string(1000 + made % 2000));
    const auto end = std::max(began + (tick + 1) * 10ms, std::chrono::steady_clock::now() + 5ms);
    while (flying != 0 && std::chrono::steady_clock::now() < end) flying -= client.poll(1ms).size();
    std::this_thread::sleep_until(end);
  }
  std::printf("[%ld, %ld, %ld]\n", refused, fewest, most);
}
"""

isolate()
with Cluster(servers=3, code="2+1", memory="2GiB", shards=1) as cluster:
    game, load = cluster.build(GAME), cluster.build(Path(harness.__file__).with_name("load.cpp"))
    cluster.fill("old", 3000, 16)
    for n in range(30):
        cluster.spawn(load, "fill", f"bulk{n}:", 300000, 8, stdout=subprocess.DEVNULL)
    refused, fewest, most = cluster.output(game, int(not CONTROL))
verdict(
    refused == 0,
    f"{refused} of 4000 saves were refused, "
    + (f"some with only {fewest} puts in flight" if refused else f"with up to {most} puts in flight"),
)
