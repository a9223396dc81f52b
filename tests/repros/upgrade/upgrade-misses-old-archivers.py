#!/usr/bin/env python3
"""`tessera upgrade` refuses while a listed archiver is of 0.4.0 or does not answer.

After `--force`, what the old archivers confirm comes back from a power cut once they have been replaced. That
includes each type of collection, one with pages, and a transaction. The control replaces them first, and
needs no force.
"""

from lib import harness
from lib.archived import ARCHIVERS, Archived
from lib.earlier import programs_of
from lib.harness import CONTROL, Refused, Resp, isolate, verdict
from lib.upgrade import install, roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN
WRITES = [
    ("HSET", "kept:hash", "sword", 1),
    ("SADD", "kept:set", "ann"),
    ("RPUSH", "kept:list", "first", "second"),
    ("ZINCRBY", "board", 0.5, "player-7"),
    ("MULTI",),
    ("ZADD", "kept:ranks", 3, "bob"),
    ("SET", "kept:string", "plain"),
    ("EXEC",),
    ("WAITAOF", 1, 0, 10000),
]
READS = [
    ("HGETALL", "kept:hash"),
    ("SMEMBERS", "kept:set"),
    ("LRANGE", "kept:list", 0, -1),
    ("ZRANGE", "kept:ranks", 0, -1, "WITHSCORES"),
    ("GET", "kept:string"),
    ("ZRANGE", "board", 0, -1, "WITHSCORES"),
]


def expect_refusal(cluster: Archived, *named: str) -> None:
    done = cluster.run("upgrade")
    listed = [node for node, address in ARCHIVERS.items() if f"archiver {address}".encode() in done.stdout]
    if done.returncode == 0 or listed != list(named):
        verdict(False, f"with {named} in its way, upgrade exits with {done.returncode}: {done.stdout!r}")


isolate()
harness.BIN = OLD
with Archived(shards=2) as cluster:
    cluster.archive("kept:")
    roll(cluster, NEW, *cluster.keepers, *(ARCHIVERS if CONTROL else ()))
    cluster.must("archive", "--other-keys=absent")
    if not CONTROL:
        expect_refusal(cluster, *ARCHIVERS)
        roll(cluster, NEW, "archiver-0")
        expect_refusal(cluster, "archiver-1")
        cluster.kill("archiver-0")
        expect_refusal(cluster, *ARCHIVERS)
        install(cluster, OLD)
        cluster.boot("archiver-0")
        install(cluster, NEW)
    cluster.must("upgrade", *["--force"] * (not CONTROL))

    store = Resp(cluster.gateway(threads=1))
    for at in range(0, 10_000, 1000):
        store("ZADD", "board", *(word for n in range(at, at + 1000) for word in (n, f"player-{n}")))
    cluster.archive("kept:", "board")
    replies, before = store.all(WRITES), store.all(READS)
    if any(isinstance(reply, Refused) for reply in replies + before) or replies[-1][0] != 1:
        raise SystemExit(f"the writes were not confirmed: {replies}")
    cluster.children[-1].kill()
    cluster.cut_power()
    cluster.await_cold_start()
    after = Resp(cluster.gateway(threads=1)).all(READS)
differing = [read[1] for read, old, new in zip(READS, before, after) if old != new]
verdict(not differing, f"{len(differing)} of {len(READS)} keys differ after the power cut {differing}")
