#!/usr/bin/env python3
"""A cluster that takes puts still takes them after keys have been deleted.

docs/sizing.md ("When a cluster is full"), and the runbook's "delete keys". There is no fault. Many small keys
have made the indexes large, so keepers use three homes. The deletes once shrank the indexes, and keepers went
back to one home, which has less room. In the control the cluster is created with three homes.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict

ERASE = r"""
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  for (int first = 0; first < 900000; first += 1000) {
    std::vector<std::string> keys;
    std::vector<tessera::Request> writes;
    for (int n = first; n < first + 1000; ++n) keys.push_back("session:" + std::to_string(n));
    for (const std::string& key : keys) writes.push_back(tessera::Request::erase(key));
    for (const tessera::Answer& answer : client.call_all(writes))
      if (answer.status != TESSERA_OK) return 1;
  }
}
"""


def look():
    time.sleep(15)
    status = cluster.status()
    refused = sum(answer != "OK" for answer in store.all(("SET", f"gold:{n}", 1) for n in range(100)))
    return refused, f"{status['live_bytes'] >> 20} of {status['usable_bytes'] >> 20} MiB"


isolate()
with ByHand(servers=6, code="4+1", shards=3, memory="384MiB", homes=3 if CONTROL else 1) as cluster:
    store = Resp(cluster.gateway(threads=1))
    for load in ("session:", 1_200_000, 1), ("inventory:", 104_000, 8000):
        cluster.fill(*load)
        time.sleep(5)
    refused, before = look()
    assert not refused
    assert cluster.spawn(cluster.build(ERASE)).wait() == 0
    refused, after = look()
verdict(
    not refused,
    f"it took puts at {before}; 15 s after 900,000 deletes it is at {after}, "
    f"and refuses {refused} of 100 overwrites",
)
