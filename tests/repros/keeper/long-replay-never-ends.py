#!/usr/bin/env python3
# Marks: quiet
"""A failover with a long log to replay ends, also when there are two keepers.

Folding is paused while small puts fill a log of 4 GiB. The keepers die with the home, and start again. The
control starts only one of them. The script allows 60 s and not 10, since the replay itself takes over 10. It
needs 3 minutes and 11 GB. A thread that sorted for 3 s used to count as stuck, and the two keepers then took
the shard from each other for ever.
"""

import sys
import time
from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import must


FILL = r"""
#include <tessera/tessera.hpp>
int main(int, char** words) {
  tessera::Client client;
  for (long next = 0, flying = 0, count = 20'000'000; next < count || flying;) {
    for (; next < count && flying < 4000; ++next, ++flying)
      if (client.submit(tessera::Request::put(words[1] + std::to_string(next % 200000), "12345678"))) break;
    for (const tessera_result& result : client.poll(std::chrono::milliseconds(5)))
      if (--flying, result.status != TESSERA_OK) return 0;
  }
}
"""

isolate()
with ByHand(memory="32GiB", shards=1, log_size="4GiB") as cluster:
    fill, home = cluster.build(FILL), cluster.node_at(cluster.home())
    must(cluster, "tune", fold_paused=1)
    if any([writer.wait() for writer in [cluster.spawn(fill, prefix) for prefix in "ab"]]):
        sys.exit("a writer failed")
    if (logged := cluster.status()["log_bytes"]) < 1 << 30:
        sys.exit(f"the log holds only {logged} bytes")
    cluster.gateway(threads=1)  # Unless something watches the servers, the shard waits for its dead home.
    time.sleep(2)
    cluster.kill(*cluster.keepers, home)
    start = time.monotonic()
    for keeper in cluster.keepers[: 1 if CONTROL else None]:
        cluster.boot(keeper)
    while not (read := cluster.run("get", "a1").returncode == 0) and time.monotonic() < start + 60:
        pass
    waited = time.monotonic() - start
    stuck = sum((cluster.dir / f"{keeper}.log").read_text().count("is stuck") for keeper in cluster.keepers)
    if read and not stuck and not CONTROL:
        print("no thread was called stuck: the replay was quick, or it now yields")
outcome = "worked" if read else "still failed"
verdict(read, f"a get {outcome} {waited:.1f} s after the keepers started; {stuck} threads were called stuck")
