#!/usr/bin/env python3
# Marks: test
"""The runbook's steps for TesseraDataUnreadable, which stop no application, leave no player with less gold
than the backup holds.
"""

import sys

from lib.harness import CONTROL, Cluster, Resp, until, verdict

PLAYERS, PLAYING = 20_000, 200
names = [f"gold:{n}" for n in range(PLAYERS)]


def step(*words, **flags):
    if (done := cluster.run(*words, **flags)).returncode:
        sys.exit(f"{words[0]} exited {done.returncode}: {done.stderr[-150:]}")


def play():
    """A reward that is refused costs nobody anything."""
    store.all(("INCRBY", name, 10) for name in names[:PLAYING])


with Cluster(memory="512MiB") as cluster:
    store = Resp(cluster.gateway(unordered=True, threads=1))
    if set(store.all(("SET", name, 5000) for name in names)) != {"OK"}:
        sys.exit("the keys did not load")
    step("backup", cluster.dir / "backup")
    cluster.has_backup = True
    shard = cluster.status()["shards"][0]
    victims = [cluster.signal(cluster.node_at(address)) for address in (shard["home"], *shard["standbys"])]
    until(lambda: cluster.status()["can_lose"] < 0, 10, "data is unreadable")
    for victim in victims:  # Step 2.
        step("start", victim, dir=cluster.dir)
    step("accept-loss", yes=True, timeout_s=20)  # Step 3.
    if not CONTROL:
        play()
    step("restore", cluster.dir / "backup", keep_existing=True, without_archive=True)  # Step 4.
    if CONTROL:
        play()
    gold = [int(got or 0) for got in store.all(("GET", name) for name in names)]
poorer = sum(each < 5000 for each in gold)
verdict(
    not poorer,
    (
        f"{poorer} of the {PLAYING} players who were online have less than the backup's 5000 gold; the"
        f" poorest has {min(gold)}"
    ),
)
