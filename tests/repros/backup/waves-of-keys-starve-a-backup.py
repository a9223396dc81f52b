#!/usr/bin/env python3
"""A backup ends, in a file of about the data's size, while a tenth of the keys come and go.

docs/backup.md, and C38 (cursor 0 ends a scan). There is no fault. Each wave of new keys passes for a bulk
load, so the index grows ahead. It was once shrunk again seconds later, every time. Every resize makes a scan
start its shard again, so a backup that needed longer for a shard than the time between two resizes never
ended, and its file grew until the disk was full.

A shard has a million keys. Every 10 s a game creates 100,000 more, which it deletes 5 s later. The backup's
machine has a link of 40 Mbit/s. In the control the game makes as many writes, to keys that exist.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

KEYS, SIZE, PATIENCE = 1_000_000, 100, 150
GAME = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  const bool control = words[1][0] == 'T';
  const std::string value(100, 'x');
  tessera::Client client;
  for (int step = 0;; ++step) {
    for (int first = 0; first < 100000; first += 500) {
      std::vector<std::string> keys;
      std::vector<tessera::Request> writes;
      for (int n = first; n < first + 500; ++n)
        keys.push_back((control ? "k" : "match:") + std::to_string(n));
      for (const std::string& key : keys)
        writes.push_back(control || step % 2 == 0 ? tessera::Request::put(key, value)
                                                  : tessera::Request::erase(key));
      for (const tessera::Answer& answer : client.call_all(writes))
        if (answer.status != TESSERA_OK) return 1;
    }
    std::this_thread::sleep_for(std::chrono::seconds(5));
  }
}
"""

isolate()
with ByHand(servers=4, clients=1, apart=True, code="2+1", shards=1, memory="1GiB") as cluster:
    # The load gives up after 2 s without progress, as may happen on a busy machine.
    assert any(cluster.load("put", "k", KEYS, SIZE)["stored"] == KEYS for _ in range(3))
    time.sleep(8)
    shape = "tc qdisc add dev client-0 root tbf rate 40mbit burst 128k latency 200ms"
    subprocess.run(shape.split(), check=True)
    game, folder = cluster.spawn(cluster.build(GAME), CONTROL), cluster.dir / "backups"
    folder.mkdir()
    before, start = cluster.status()["shards"][0], time.monotonic()
    words = *cluster.inside["client-0"], *cluster.command("backup", folder / "nightly")
    backup = cluster.spawn(*words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while backup.poll() is None and time.monotonic() < start + PATIENCE:
        time.sleep(0.2)
    took, code, after = time.monotonic() - start, backup.poll(), cluster.status()["shards"][0]
    size = sum(file.stat().st_size for file in folder.iterdir())
    assert game.poll() is None and code in (None, 0) and after["failovers"] == before["failovers"]
verdict(
    code == 0,
    f"the backup {'had not ended' if code is None else 'ended'} after {took:.0f} s, with {size / 1e6:.0f} MB"
    f" written for {before['live_bytes'] / 1e6:.0f} MB of data; {after['epoch'] - before['epoch']} resizes",
)
