#!/usr/bin/env python3
"""A key lives until its expiry when every clock is right, also if one client's packets were late while it
connected.

Promises: C37 (a key vanishes only once some clock has reached its expiry), docs/promises.md section 2
(the median of the wall clocks decides when a key expires), B1. A client with `silence_ms = 10000` loses
what it sends for 5 s, just as it connects. It then creates a lock that another holds for 3 s more, and
wins. The control loses no packets, and makes the same create at the same time.

A server's clock is read as "its time, minus when the proof was sent", less an uncertainty that is capped
at 1 s (src/verbs/cluster_clock.cpp:12). A proof that arrives d seconds late therefore puts that clock d
- 1 s ahead, until the next reading a minute later. The cap is meant for an answer that is read late.
"""

import json
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

RIVALS = 48
PROGRAM = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
long wall_ms() { return system_clock::now().time_since_epoch() / 1ms; }
int main(int count, char** words) {
  tessera::Client client;
  if (!client.is_open()) return puts(client.last_error()), 1;
  if (count == 1) {
    const auto lock = client.call(tessera::Request::put("lock", "ann").if_absent().expire_after(11s));
    return printf("%ld", lock.expires_at_ms), lock.status;
  }
  const long expiry = atol(words[1]);
  (void)client.get("warm-up");
  while (wall_ms() < expiry - 3000) (void)client.poll(), std::this_thread::sleep_for(16ms);
  const bool won = client.create("lock", "bo").status == TESSERA_OK;
  printf("{\"won\": %d, \"early_ms\": %ld, \"ahead_ms\": %ld}", won, expiry - wall_ms(),
         client.time_ms() - wall_ms());
}
"""


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


isolate()
with ByHand(clients=1, apart=True) as cluster:
    program = cluster.build(PROGRAM)
    patient = cluster.dir / "patient.toml"
    patient.write_text(
        (cluster.dir / "cluster.toml").read_text()
        + "[client]\nsilence_ms = 10000\nconnect_timeout_ms = 10000\n"
    )
    expiry = cluster.output(program)
    if not CONTROL:
        # Bare SYNs and ACKs pass, which stands for an outage that begins once TCP has connected.
        nft(
            "add table ip faults\nadd chain ip faults f { type filter hook forward priority 0; }\n"
            f"add rule ip faults f ip saddr {cluster.ips['client-0']} ip length gt 100 drop\n"
        )
    rivals = []
    for _ in range(RIVALS):  # Whether the late readings are the last to arrive is a race.
        rivals.append(
            cluster.spawn(
                *cluster.inside["client-0"],
                program,
                expiry,
                stdout=subprocess.PIPE,
                env=dict(cluster.env, TESSERA_CONFIG=str(patient)),
            )
        )
        time.sleep(0.008)
    time.sleep(4.5)
    nft("flush ruleset\n")
    texts = [rival.communicate()[0] for rival in rivals]
    if any(rival.returncode for rival in rivals):
        sys.exit(f"a rival failed: {texts}")
    results = [json.loads(text) for text in texts]
    if (early := min(result["early_ms"] for result in results)) < 500:
        sys.exit(f"the rivals came too late to tell: {results}")
won = sum(result["won"] for result in results)
verdict(
    not won,
    (
        f"{won} of {RIVALS} rivals took the lock {early} ms before its expiry; their ideas of the cluster's"
        f" time were ahead by {sorted(result['ahead_ms'] for result in results)} ms"
    ),
)
