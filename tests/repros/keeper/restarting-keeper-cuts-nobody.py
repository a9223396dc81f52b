#!/usr/bin/env python3
"""The log that dead clients hold is taken back, and puts go on, although one of two keepers keeps
restarting.

Promises: C50 (a dead client is cut after 3 s, at most 3 s more), O23 and C18 (keepers may die or be
restarted at any time). The trigger is a keeper that lives for 0.7 s at a time, while short-lived
clients exit without closing. In the control the same clients meet two steady keepers.

How long a chunk has been open is known only to the shard's present worker (src/upkeep/folder.cpp:52),
and each change of keepers ends the workers of half the shards (src/upkeep/keeper.cpp:212). No worker
lasts 3 s, so no chunk is ever cut, and dead clients' chunks leave no room in the log.
"""

import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

# A job that stores a few values of 100 kB and ends abruptly. It exits with 1 if a put fails.
JOB = r"""
#include <cstdlib>
#include <tessera/tessera.hpp>
using namespace std::chrono;

int main() {
  tessera::Client client;
  const std::string value(100'000, 'v');
  bool failed = false;
  for (int n = 0; n < 16 && !failed; ++n)
    failed = client.call(tessera::Request::put("job:" + std::to_string(n), value).timeout(10s)).status !=
             TESSERA_OK;
  std::_Exit(failed);
}
"""


def restart_again_and_again():
    while not over.is_set():
        cluster.processes["keeper-1"].terminate(), cluster.processes["keeper-1"].wait()
        time.sleep(0.7), cluster.boot("keeper-1"), time.sleep(0.7)


isolate()
with ByHand() as cluster:
    job, over = cluster.build(JOB), threading.Event()
    restarts = threading.Thread(target=restart_again_and_again)
    if not CONTROL:
        restarts.start()
    start, jobs, failed = time.monotonic(), 0, False
    while not failed and time.monotonic() < start + 65:
        failed, jobs = cluster.spawn(job).wait() != 0, jobs + 1
        time.sleep(0.1)
    logs = [shard["log_bytes"] >> 20 for shard in cluster.status()["shards"]]
    over.set()
    if not CONTROL:
        restarts.join()
verdict(
    not failed,
    (f"a put of job {jobs} failed after 10 s" if failed else f"all {jobs} jobs stored their values")
    + f"; the logs held {logs} of 32 MiB",
)
