#!/usr/bin/env python3
"""Archivers start the cluster cold, also after its servers have been replaced (docs/recovery.md).

The operator replaces the servers, and brings the configuration file up to date as `remove-server` asks. Later
the servers lose power, and the archivers' machines do not. In the control the archivers have been restarted
since the file changed.
"""

import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

isolate_with_package()
with Archived(servers=4, code="2+1", shards=2) as cluster:
    cluster.archive("gold:")
    cluster.must("put", "gold:ann", "100", "--sync")
    old, new = list(cluster.addresses.values()), [f"127.0.2.{n}:7100" for n in range(1, 5)]
    servers = [cluster.extra_server(address)[0] for address in new]
    cluster.must("add-server", *new), cluster.must("drain", *old), cluster.must("remove-server", *old)
    file = cluster.dir / "cluster.toml"
    file.write_text(file.read_text().replace("127.0.1.", "127.0.2.").replace("2.5:2379", "1.5:2379"))
    cluster.kill(*cluster.servers)
    if CONTROL:
        for node in ARCHIVERS:
            cluster.kill(node), cluster.boot(node)
    cluster.must("put", "gold:ann", "200", "--sync")
    time.sleep(7)

    for server in servers:
        server.kill()
    for server, address in zip(servers, new):
        server.wait(), cluster.extra_server(address)
    end = time.monotonic() + 70
    while (gold := cluster.run("get", "gold:ann")).returncode and time.monotonic() < end:
        time.sleep(1)
    said = (cluster.dir / "archivers.log").read_text().splitlines()[-1]
verdict(
    gold.stdout == b"200", f"the key gives {(gold.stdout + gold.stderr).decode().strip()!r}; {said[:300]}"
)
