#!/usr/bin/env python3
# Marks: test
"""Ending a restore in parts brings back no key that was deleted after the parts had ended.

After a cold start the backup is restored in parts, and its keys serve. Players sell their swords, which is
confirmed. The operator then runs `restore BACKUP --finish`, and heeds a refusal. With --some, blocks
are lost in place of the power, and there is no archive. The control ends with a bare `restore --finish`.
"""

import sys

from lib.archived import Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
SOME = "--some" in sys.argv
TRADES = [(f"inventory:seller:{n}", f"inventory:buyer:{n}") for n in range(50)]

with Archived(servers=5, shards=1 if SOME else 2) as cluster:
    backup, flags = cluster.dir / "monday.backup", ["--without-archive"] * SOME
    if not SOME:
        cluster.other_keys = "backup"
        cluster.archive("order:")
    with cluster.client() as client:
        client.multi_put({key: value for trade in TRADES for key, value in zip(trade, ("sword", "nothing"))})
        for n in range(200 * SOME):
            client.put(f"filler:{n}", b"." * 40_000)
    cluster.must("backup", backup)
    if SOME:
        cluster.lose_blocks()
    else:
        cluster.archive("order:")
        cluster.cut_power()
        cluster.await_cold_start()
    for part in "1/2", "2/2":
        done = cluster.run("restore", backup, "--keep-existing", f"--part={part}", *flags)
        print(done.returncode, done.stdout.decode(), done.stderr.decode()[-200:])
    with cluster.client() as client:
        for seller, buyer in TRADES:
            assert client.commit([tessera.Step.delete(seller), tessera.Step.put(buyer, "sword")])
        if CONTROL or cluster.run("restore", backup, "--finish", *flags).returncode == 1:
            cluster.must("restore", "--finish", *flags)
        owners = [sum(client.get(key) == b"sword" for key in trade) for trade in TRADES]
verdict(set(owners) == {1}, f"of {len(TRADES)} swords, {owners.count(2)} are doubled, {owners.count(0)} gone")
