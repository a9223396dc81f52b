#!/usr/bin/env python3
# Marks: test
"""A full cluster takes the writes that need no room: a lease's release, and a change of the expiry alone.

It takes a renewal, and such a change from PolledClient's update. But a release counts as a new value, so the
match stays held for its whole term, and Client.update sends the change as a put. The control is not full.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
GAME = """
import itertools, json, os, sys, time, tessera

def status(call):
    try:
        return "OK" if call() else "CONFLICT"
    except tessera.Error as error:
        return error.status.name

def fill():
    for n in itertools.count():
        try:
            client.multi_put({f"replay:{n}:{i}": os.urandom(100_000) for i in range(50)})
        except tessera.OutcomeUnknown as partly:
            assert "failed as full" in str(partly)

def shorten(item):
    return tessera.Expiring(item.value, time.time() + 600)

client = tessera.Client()
lease = client.acquire_lease("lease:match:7", "server-a", ttl=3600)
client.put("session:7", "ann")
assert sys.argv[1] == "empty" or status(fill) == "FULL"
release = status(lambda: client.release_lease("lease:match:7", lease.token))
print(json.dumps([release, status(lambda: client.update("session:7", shorten))]))
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    cluster.env.update(PYTHONPATH=str(CHECKOUT / "python"), LD_LIBRARY_PATH=str(BIN.parent / "lib"))
    release, update = cluster.output(sys.executable, "-B", "-c", GAME, "empty" if CONTROL else "full")
verdict(release == update == "OK", f"the release ended as {release}, and the update of an expiry as {update}")
