#!/usr/bin/env python3
"""Python's `snapshot` never gives None, which means absent, for a key that holds a collection.

It may raise, as `get` does. A blocking `transact` must not show its function such a key as absent either.
Ann's inventory is a hash here, and a string in the control.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()


def unless_refused(call):
    try:
        return call()
    except tessera.Error as error:
        return error.status.name


with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as game:
    game.put("gold:ann", "100")
    game.put("items:ann", "sword") if CONTROL else game.command("hset", "items:ann", "sword", 1)
    seen = unless_refused(lambda: game.snapshot(["items:ann", "gold:ann"])[0])
    shown = []
    ended = unless_refused(
        lambda: game.transact(["items:ann", "gold:ann"], lambda items: shown.append(items[0]))
    )
verdict(
    seen is not None and not (None in shown and not isinstance(ended, str)),
    f"the snapshot gave {seen} for Ann's items; a transaction's function was shown {shown}, and it ended"
    f" as {ended}",
)
