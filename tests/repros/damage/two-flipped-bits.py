#!/usr/bin/env python3
"""Two flipped bits in a key's index entry on its home never make a get answer "absent" or another value."""

import itertools
import os
import random
import sys
import time

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

isolate()  # So that it may write to the servers' memory.
PAGE, WORD = 4096, 16


def snapshot():
    return [os.pread(memory, min(1 << 20, end - at), at) for at in range(base, end, 1 << 20)]


def changed(old, new):
    pages = (
        (n, at)
        for n in range(len(old))
        if old[n] != new[n]
        for at in range(0, len(old[n]), PAGE)
        if old[n][at : at + PAGE] != new[n][at : at + PAGE]
    )
    return {
        base + (n << 20) + at
        for n, page in pages
        for at in range(page, page + PAGE, WORD)
        if old[n][at : at + WORD] != new[n][at : at + WORD]
    }


def settle():
    time.sleep(3)
    until(lambda: cluster.status()["log_bytes"] == 0, 10, "the log is folded")


with Cluster(memory="256MiB", shards=1) as cluster:
    home = cluster.home()
    pid = cluster.pids[cluster.node_at(home)]
    spans = [
        [int(n, 16) for n in line.split()[0].split("-")]
        for line in open(f"/proc/{pid}/maps")
        if " rw" in line
    ]
    (base, end), memory = max(spans, key=lambda span: span[1] - span[0]), os.open(
        f"/proc/{pid}/mem", os.O_RDWR
    )
    store = Resp(cluster.gateway(threads=1, timeout_ms=100))

    def put(key, value):
        return cluster.run("put", key, value).check_returncode()

    # The entry is whatever changes at each put of the key, and not at puts of others.
    put("sword", "unsold"), settle()
    before = snapshot()
    for n in range(32):
        put(f"other:{n}", n)
    noise, entries = changed(before, before := snapshot()), None
    for value in "offered", "reserved", "paid", "sold to ann":
        put("sword", value)
        now = changed(before, before := snapshot())
        entries = now - noise if entries is None else entries & now
    if not entries:
        sys.exit("found no index entry of the key")
    settle()

    # Pairs at the same place in two bytes come first: simple checks miss those.
    pairs = list(itertools.combinations(range(8 * WORD), 1 if CONTROL else 2))
    random.shuffle(pairs)
    pairs.sort(key=lambda bits: bits[0] % 8 != bits[-1] % 8)
    tried, wrong, deadline = 0, 0, time.monotonic() + 20
    for bits, at in itertools.product(pairs, entries):
        if time.monotonic() > deadline or wrong >= 10 or cluster.home() != home:
            break
        good = os.pread(memory, WORD, at)
        os.pwrite(
            memory,
            bad := (int.from_bytes(good, "little") ^ sum(1 << bit for bit in bits)).to_bytes(WORD, "little"),
            at,
        )
        got = store("GET", "sword")
        if os.pread(memory, WORD, at) == bad:
            os.pwrite(memory, good, at)
        tried, wrong = tried + 1, wrong + (got != b"sold to ann" and not isinstance(got, Refused))
        until(
            lambda: not isinstance(store("GET", "sword"), Refused),
            10,
            "the key is readable once its entry is good again",
        )
verdict(
    not wrong, f"{wrong} of {tried} flips made a get say that a stored key is absent, or give another value"
)
