#!/usr/bin/env python3
# Marks: test
"""`restore --at --key NAME` puts a counter back, or says that it cannot (docs/archive.md).

A sync takes a counter's name for all its parts, and the operator names it in the same way. In the control the
operator gives the prefix `NAME#`.
"""

import time
from datetime import datetime, timezone

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

isolate_with_package()
with Archived(shards=2) as cluster:
    cluster.archive("gems:")
    client = cluster.client()
    client.add_to_counter("gems:ann", 5)
    client.sync("gems:ann")
    time.sleep(3)
    then = f"{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%SZ}"
    time.sleep(2)
    client.add_to_counter("gems:ann", 1_000_000)
    client.sync("gems:ann")
    chosen = "--prefix=gems:ann#" if CONTROL else "--key=gems:ann"
    done = cluster.run("restore", *ARCHIVERS.values(), "--at", then, chosen, "--overwrite")
    gems = client.get_counter("gems:ann")
verdict(
    gems == 5 or (done.returncode != 0 and not CONTROL),
    f"the restore exited with {done.returncode}, said {done.stdout.decode().splitlines()[:1]}, and the"
    " counter, which"
    f" was 5, is {gems}",
)
