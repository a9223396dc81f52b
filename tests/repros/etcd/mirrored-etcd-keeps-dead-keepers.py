#!/usr/bin/env python3
"""After etcd has been moved with `etcdctl make-mirror`, a dead keeper's shards still go to the living one,
and puts go on.

Promises C17, C18, C22 and O31. The mirror copies the keepers' keys without their leases, so the copies
never lapse. The keepers restart with the new address, `recover-etcd` succeeds, and all is well until
one keeper is killed. In the control the new etcd starts empty. On 7f6d071,
src/keeper/etcd_client.cpp:120 ignores a key's lease, and src/upkeep/keeper.cpp:127 passes over an old
key only while a later one of the same name is listed. src/upkeep/recover.cpp clears no such key.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
KEYS = 120_000
with ByHand() as cluster:
    old, new = cluster.ips["etcd-0"] + ":2379", "127.0.1.99:2379"
    cluster.etcds.append("etcd-1"), cluster.ips.update({"etcd-1": "127.0.1.99"}), cluster.inside.update(
        {"etcd-1": ()}
    )
    cluster.boot("etcd-1", members=["etcd-1"])

    def keys_in(address):
        return subprocess.run(
            ["etcdctl", "--endpoints", address, "get", "--prefix", "--keys-only", "tessera/"],
            capture_output=True,
        )

    until(lambda: keys_in(new).returncode == 0, 20, "the new etcd answers")
    if not CONTROL:
        mirror = cluster.spawn("etcdctl", "--endpoints", old, "make-mirror", "--prefix", "tessera/", new)
        until(lambda: keys_in(new).stdout == keys_in(old).stdout, 20, "the keys are copied")
        mirror.kill()
    cluster.kill("etcd-0", *cluster.keepers)
    (cluster.dir / "cluster.toml").write_text((cluster.dir / "cluster.toml").read_text().replace(old, new))
    for keeper in cluster.keepers:
        cluster.boot(keeper)
    until(lambda: cluster.run("recover-etcd").returncode == 0, 20, "recover-etcd")
    time.sleep(4)
    cluster.kill("keeper-1")
    time.sleep(12)
    orphans = sum(shard["keeper"].startswith("keeper-1") for shard in cluster.status()["shards"])
    result = cluster.load("put", "item:", KEYS, 1200)
    told = next(
        line for line in cluster.run("status").stdout.decode().splitlines() if line.startswith("Keepers")
    ).split(None, 1)[1]
verdict(
    not orphans and result["stored"] == KEYS,
    (
        f"12 s after a keeper's death {orphans} of 4 shards are still its own, and {result['stored']} "
        f"of {KEYS} puts work; one keeper runs, and status says: {told}"
    ),
)
