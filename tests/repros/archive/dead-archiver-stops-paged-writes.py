#!/usr/bin/env python3
# Marks: open
"""A leaderboard that had pages before it was archived takes writes while an archiver is dead.

Its changes go into pages only after a sync, so they pile up in its key until that is full. In the control
both archivers live.
"""

from lib.archived import Archived
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

NAMES = [f"player-{n:04}".ljust(500, ".") for n in range(3000)]


def find_refusal(store: Resp, score: int) -> Refused | None:
    """Gives every player that score, which changes about 3 MiB."""
    for at in range(0, len(NAMES), 50):
        reply = store("ZADD", "board", *(word for name in NAMES[at : at + 50] for word in (score, name)))
        if isinstance(reply, Refused):
            return reply
    return None


isolate()
with Archived(shards=2) as cluster:
    cluster.archive("other:")
    store = Resp(cluster.gateway(threads=1))
    if refusal := find_refusal(store, 1):
        raise SystemExit(f"the board did not load: {refusal}")
    cluster.archive("board")
    if not CONTROL:
        cluster.kill("archiver-0")
    refusal = find_refusal(store, 2)
verdict(not refusal, f"a write got {refusal}" if refusal else "every write was applied")
