#!/usr/bin/env python3
"""Until the backup's restore has finished, no lost key answers "absent" or takes a write (docs/recovery.md).

The cluster archives one prefix with `--other-keys absent`, as in docs/archive.md, and takes backups. Two
servers die, with no power cut. The operator follows "If the backup takes long to fetch": the archive comes
first, and the backup afterwards, while the game goes on. In the control one command restores both.
"""

import os
import sys

from lib.archived import ARCHIVERS, Archived, beside
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

isolate()
with Archived(shards=2) as cluster:
    cluster.other_keys = "absent"
    cluster.archive("inventory:")
    store, backup = Resp(cluster.gateway(unordered=True)), cluster.dir / "monday.backup"
    purses, boards = [f"gold:{n}" for n in range(200)], [f"board:{n}" for n in range(20)]
    store.all([("SET", "inventory:ann", "sword")] + [("SET", purse, 1000) for purse in purses])
    store.all(("RPUSH", board, "first") for board in boards)
    cluster.must("backup", backup)
    for board in boards * 4:
        store("RPUSH", board, *(os.urandom(100) for _ in range(3000)))
    store.all(("SET", purse, 1000) for purse in purses)  # So that they lie in several segments.
    store.all(("RPUSH", board, "last") for board in boards)
    cluster.fill("filler:", 20000, 1000)
    store.all(("SET", purse, 1000) for purse in purses[::2])
    cluster.lose_blocks()

    store = Resp(cluster.gateway())
    lost = [purse for purse in purses if isinstance(store("GET", purse), Refused)]
    if not lost:
        sys.exit("no purse was lost")
    if not CONTROL:
        cluster.must("restore", *ARCHIVERS.values(), "--keep-existing")
    absent = store.all(("GET", purse) for purse in lost).count(None)
    paid = {purse: 5 * (not isinstance(store("INCRBY", purse, 5), Refused)) for purse in lost}
    cluster.must("restore", backup, *(beside() if CONTROL else ["--keep-existing"]))
    wrong = [value for purse in lost if (value := store("GET", purse)) != b"%d" % (1000 + paid[purse])]
    unreadable = sum(isinstance(store("LRANGE", board, 0, -1), Refused) for board in boards)
verdict(
    not (absent or wrong or unreadable),
    f"of {len(lost)} lost purses of 1000, {absent} answered 'absent' before the backup's restore, and"
    " after it"
    f" {len(wrong)} hold {set(wrong) or 'a wrong sum'}; {unreadable} of {len(boards)} large lists still"
    " answer 'lost'",
)
