#!/usr/bin/env python3
"""The runbook brings a cluster back when most of a group dies for good while that group is being drained.

docs/runbook.md (TesseraDataUnreadable) and O47. Of two groups at 2+1, one is being drained, and its home and
standby die before the shards have left. The operator offers two new servers, accepts the loss and restores.
The control has no drain. A draining group used to elect no voters, so the dead kept their votes.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, must, summary, tally


def step(*words, **flags):
    done = cluster.run(*words, **flags)
    print(words[0], "exits with", done.returncode, *done.stderr.decode().splitlines()[-1:])


isolate()
Cluster.has_backup = True
with Cluster(servers=6, groups=2, code="2+1", shards=6, memory="512MiB") as cluster:
    census(cluster, "put", "k", 3000, 500)
    must(cluster, "backup", cluster.dir / "backup", threads=1)
    status = cluster.status()
    shard = [shard for shard in status["shards"] if shard["group"] == 1][-1]
    spares = [cluster.extra_server(memory="512MiB")[1] for _ in range(2)]
    if not CONTROL:
        must(cluster, "drain", *(s["address"] for s in status["servers"] if s["group"] == 1), no_wait=True)
    for address in shard["home"], *shard["standbys"]:
        cluster.signal(cluster.node_at(address))
    time.sleep(3)
    step("add-server", *spares, group=1, no_wait=True)
    step("accept-loss", yes=True, switched_off=True, timeout_s=30)
    step("restore", cluster.dir / "backup", keep_existing=True, without_archive=True, threads=1)
    print(summary(cluster))
    letters = census(cluster, "get", "k", 3000, 500, timeout_ms=4000)
verdict(set(letters) == {"="}, f"after the runbook: {tally(letters)}")
