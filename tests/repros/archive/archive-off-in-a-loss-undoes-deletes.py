#!/usr/bin/env python3
"""A restore from the archive brings no deleted key back (docs/archive.md, "After a loss").

Two servers that hold only blocks die, and the operator accepts the loss and turns the archive off. A game
deletes the keys that were not lost, and the archive is restored. In the control it stays on.
"""

import re
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict
from lib.membership import lose_two_holders_of_blocks, must

tessera = isolate_with_package()
KEYS = [f"item:{n}" for n in range(400_000)]


def succeeding(start, keys):
    for at in range(0, len(keys), 1000):
        pendings = {key: start(key) for key in keys[at : at + 1000]}
        left = len(pendings)
        while left:
            left -= len(client.poll(wait=None))
        for key, pending in pendings.items():
            try:
                if pending.result():
                    yield key
            except tessera.Error:
                pass


with Cluster(memory="512MiB", servers=8, shards=1, archive=True) as cluster:
    cluster.has_backup = True
    archivers = re.findall(r"archiver  (\S+)", must(cluster, "archive"))
    client = tessera.PolledClient(cluster.env["TESSERA_CONFIG"])
    stored = list(succeeding(lambda key: client.put(key, "x" * 150), KEYS))
    time.sleep(5)
    lose_two_holders_of_blocks(cluster)
    must(cluster, "accept-loss", "--yes")
    if not CONTROL:
        cluster.run("archive", "--off")
    deleted = list(succeeding(client.delete, list(succeeding(client.get, stored))))
    assert len(KEYS) / 10 < len(deleted) < len(stored)
    must(cluster, "restore", *archivers, "--keep-existing", "--allow-older")
    back = list(succeeding(client.get, deleted))
verdict(not back, f"of {len(deleted)} keys that were deleted, {len(back)} came back")
