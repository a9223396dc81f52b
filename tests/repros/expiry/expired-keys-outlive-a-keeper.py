#!/usr/bin/env python3
"""Keys that expire give their room back under load, also if the keepers were restarted while those keys
lived.

Promises: O23 and C18 (keepers hold no state, and can be restarted at any time), C53 (churn with expiry
is not refused and does not grow), C44. The trigger is one orderly restart of each keeper, beside a
steady stream of other short-lived keys. The control has no restart.

When keys expire is known only in the keeper's memory. A new keeper marks each segment with one byte
(src/upkeep/segment_table.cpp:175), so it is read only by a "light" walk. But every urgent walk puts the
next light one off too (src/upkeep/reaper.cpp:35), and the stream causes several of those a second. So
the inherited segments are never read, the cleaner takes them for live, and puts are refused as full.
"""

import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

KEYS, SIZE, LIFE, GRACE = 105_000, 8000, 20, 40
# 1,500 puts a second of 8,000 bytes, each with a life of 4 s.
STREAM = r"""
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main() {
  tessera::Client client;
  const std::string value(8000, 'v');
  long n = 0;
  for (auto tick = steady_clock::now();; std::this_thread::sleep_until(tick += 20ms)) {
    std::vector<std::string> keys;
    for (int i = 0; i < 30; ++i) keys.push_back("session:" + std::to_string(n++));
    std::vector<tessera::Request> puts;
    for (const std::string& key : keys) puts.push_back(tessera::Request::put(key, value).expire_after(4s));
    client.call_all(puts);
  }
}
"""

isolate()
with ByHand(memory="512MiB") as cluster:
    cluster.load("get", "none", 1, 1)
    cluster.spawn(cluster.build(STREAM))
    expiry = time.time() + LIFE
    if (first := cluster.load("put", "monday:", KEYS, SIZE, int(expiry * 1000)))["failure"]:
        sys.exit(f"the first batch does not fit: {first}")
    time.sleep(4)
    for keeper in [] if CONTROL else cluster.keepers:
        cluster.processes[keeper].terminate(), cluster.processes[keeper].wait()
        cluster.boot(keeper), time.sleep(1)
    while time.time() < expiry + GRACE:
        time.sleep(5)
        status = cluster.status()
        print(
            (
                f"{time.time() - expiry:+4.0f} s from the expiry: {status['keys']} keys,"
                f" {status['live_bytes'] >> 20} of {status['usable_bytes'] >> 20} MiB"
            ),
            flush=True,
        )
        if time.time() > expiry + 5 and status["keys"] < KEYS // 5:
            break
    second = cluster.load("put", "tuesday:", KEYS, SIZE)
verdict(
    status["keys"] < KEYS // 5 and not second["failure"],
    f"{status['keys']} keys took room up to {GRACE} s after {KEYS} had expired (about 7,000 were alive); of a"
    f" second batch {second['stored']} were stored"
    + (f", and the rest refused as {second['failure']}" if second["failure"] else ""),
)
