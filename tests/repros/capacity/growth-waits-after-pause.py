#!/usr/bin/env python3
"""Once paused servers are back, new keys can be created within 10 s.

Promises: C21 and C14 (docs/promises.md: if they were only paused "everything returns", and service resumes
within 10 s). Two holders of blocks at 4+1 are paused while keys are created and the index fills up, and for
35 s more. That it cannot grow meanwhile is documented. In the control they return as soon as it is full.

Each rehash that meets an unreadable record doubles the wait before the next, up to 60 s. The servers' return
once did not end that wait, so inserts went on failing for about as long as the pause had lasted.
"""

import signal
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

CREATE = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono;
int main(int, char** words) {
  tessera::Client client;
  long failed = 0, count = atol(words[2]);
  std::string message, value(200, 'v');
  for (long next = 0, flying = 0; next < count || flying;) {
    for (; next < count && flying < 2000; ++next, ++flying)
      if (client.submit(tessera::Request::put(words[1] + std::to_string(next), value).timeout(1s))) break;
    for (const tessera_result& result : client.poll(5ms))
      if (--flying, result.status != TESSERA_OK) ++failed, message = result.message;
  }
  printf("{\"failed\": %ld, \"message\": \"%s\"}", failed, message.c_str());
}
"""


def index_stays_small(cluster):
    for _ in range(20):
        time.sleep(0.3)
        if not 0 < cluster.status()["index_slots"] < 85_000 / 0.7:
            return False
    return True


isolate()
with ByHand(servers=7, shards=1, fold_age_ms=200, memory="64MiB") as cluster:
    create = cluster.build(CREATE)
    cluster.output(create, "old:", 85_000)
    until(lambda: cluster.status()["log_bytes"] == 0, 20, "the log is folded")
    # A fast load grows the index ahead. Until that is given back, the memory would be full before the index.
    until(lambda: index_stays_small(cluster), 120, "the index fits its keys")
    status = cluster.status()
    shard = status["shards"][0]
    holders = [s for s in status["servers"] if s["address"] not in (shard["home"], *shard["standbys"])]
    paused = [cluster.node_at(s["address"]) for s in sorted(holders, key=lambda s: -s["allocated_bytes"])[:2]]
    for server in paused:
        cluster.processes[server].send_signal(signal.SIGSTOP)
    time.sleep(2)
    lap = 0
    # The waits double from when the index fills, so the pause counts from then. It must end full too.
    for pause_s in (0, 0 if CONTROL else 35):
        time.sleep(pause_s)
        while "must grow" not in cluster.output(create, f"new{(lap := lap + 1)}:", 1000)["message"]:
            if lap > 100:
                sys.exit("the index did not fill during the pause")
    for server in paused:
        cluster.processes[server].send_signal(signal.SIGCONT)
    back, last = time.monotonic(), None
    while (puts := cluster.output(create, f"new{(lap := lap + 1)}:", 1000))[
        "failed"
    ] and time.monotonic() < back + 90:
        last = f"{puts}, whole: {cluster.status()['whole']}"
    waited = time.monotonic() - back
verdict(waited < 10, f"inserts worked again {waited:.1f} s after the servers' return; before that: {last}")
