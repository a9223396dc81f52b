#!/usr/bin/env python3
"""Once a wave of keys has been deleted, its room is back: puts up to 90% of the first `usable_bytes` work.

There is no fault. An index that grows within an hour of shrinking is held large, and once gave way only when
the shard already refused puts. So after the third wave `usable_bytes` stayed a quarter lower, a drain that
fitted was refused, and steady puts were refused as full for seconds. In the control there is one wave.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, verdict

WAVE = r"""
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client({.timeout = std::chrono::seconds(20)});
  for (const bool puts : {true, false}) {
    for (int first = 0; first < 900000; first += 500) {
      std::vector<std::string> keys;
      std::vector<tessera::Request> writes;
      for (int n = first; n < first + 500; ++n) keys.push_back("match:" + std::to_string(n));
      for (const std::string& key : keys)
        writes.push_back(puts ? tessera::Request::put(key, "x") : tessera::Request::erase(key));
      for (const tessera::Answer& answer : client.call_all(writes))
        if (answer.status != TESSERA_OK) return 1;
    }
  }
}
"""

isolate()
with ByHand(servers=7, code="4+1", shards=2, silence_ms=3000) as cluster:
    store, room = Resp(cluster.gateway(unordered=True, threads=1)), cluster.status()["usable_bytes"]
    first, end = room // 2 // 8000, room * 9 // 10 // 8000
    assert any(not cluster.load("put", "inventory:", first, 8000)["failure"] for _ in range(3))
    for rest in (12,) if CONTROL else (12, 42, 12):
        assert cluster.spawn(cluster.build(WAVE)).wait() == 0
        time.sleep(rest)
    left = cluster.status()["usable_bytes"]
    drain = cluster.run("drain", cluster.addresses["memd-6"], timeout_s=60).returncode
    if drain == 0:
        assert cluster.run("drain", cluster.addresses["memd-6"], undo=True).returncode == 0
    assert cluster.run("wait", timeout_s=60).returncode == 0
    refusals = []
    for at in range(first, end, 100):
        answers = store.all(("SET", f"inventory:{n}", "x" * 8000) for n in range(at, at + 100))
        refusals += [time.monotonic() for answer in answers if "full" in answer]
        time.sleep(0.03)
verdict(
    not refusals and drain == 0,
    f"{left >> 20} of {room >> 20} MiB were usable after the waves; a drain exited {drain}; then"
    f" {len(refusals)} puts were refused as full, over {refusals[-1] - refusals[0] if refusals else 0:.1f} s",
)
