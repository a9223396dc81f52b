#!/usr/bin/env python3
"""After accept-loss, only the lost keys answer "lost", also once the index has been resized.

Promises: docs/promises.md ("After accept-loss, exactly those keys answer lost and take no write"; "Other keys
work"), C20, O30. Two holders of blocks die, and the operator accepts the loss, to restore later. Meanwhile
the game creates new keys, and the index grows. In the control the index is large enough from the start. The
known new-keys-answer-lost is one key in 10,000, so up to one in 100 passes here.

A rehash cannot tell which new bucket a lost slot belongs in, so it copies it to all that overlap its old one
(src/keeper/index/index_image.cpp, add_lost). Past four in a bucket it once stored one with no fingerprint,
which made every absent key that has that bucket among its three answer "lost".
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

KEYS = 85_000
CREATE = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
int main(int, char** words) {
  tessera::Client client;
  long lost = 0, stored = 0, count = atol(words[2]);
  for (long next = 0, flying = 0; next < count || flying;) {
    for (; next < count && flying < 1000; ++next, ++flying)
      if (client.submit(tessera::Request::put(words[1] + std::to_string(next), std::string(200, 'v')))) break;
    for (const tessera_result& result : client.poll(std::chrono::milliseconds(5)))
      --flying, lost += result.status == TESSERA_LOST, stored += result.status == TESSERA_OK;
  }
  printf("{\"asked\": %ld, \"stored\": %ld, \"lost\": %ld}", count, stored, lost);
}
"""

isolate()
with ByHand(servers=7, shards=1, fold_age_ms=200, memory="512MiB" if CONTROL else "64MiB") as cluster:
    cluster.has_backup = True
    create = cluster.build(CREATE)
    cluster.output(create, "old:", KEYS)
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the log is folded")
    shard = cluster.status()["shards"][0]
    holders = [
        s for s in cluster.status()["servers"] if s["address"] not in (shard["home"], *shard["standbys"])
    ]
    victims = [
        cluster.node_at(s["address"]) for s in sorted(holders, key=lambda s: -s["allocated_bytes"])[:2]
    ]
    for victim in victims:
        cluster.processes[victim].kill()
    cluster.kill(*victims)
    time.sleep(2)
    accepted = cluster.run("accept-loss", yes=True, timeout_s=30)
    time.sleep(2)
    if accepted.returncode or not cluster.status()["lost_keys"]:
        sys.exit(f"no keys were lost: {accepted}")
    for lap in range(6):
        before = cluster.status()
        new = cluster.output(create, f"new{lap}:", KEYS // 2)
        print(
            f"{before['index_slots']} slots, {before['lost_keys']} lost keys by status; new keys: {new}",
            flush=True,
        )
        time.sleep(2)
verdict(
    new["lost"] * 100 <= new["asked"],
    f"{new['lost']} of the last {new['asked']} new keys were refused as lost",
)
