#!/usr/bin/env python3
# Marks: open
"""`erase_counter` leaves alone a key of the counter that holds another kind of value, and succeeds.

docs/transactions.md says so, and says to repeat an erase that ends as unknown. If that key is a collection,
every erase ends as unknown, so a caller that follows the manual never stops. In the control it is a string.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
TRIES = 20

with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as game:
    game.add_to_counter("room", 5)
    game.put("room#7", "ann") if CONTROL else (game.delete("room#7"), game.command("sadd", "room#7", "ann"))
    unknown = 0
    while unknown < TRIES:
        try:
            game.delete_counter("room")
            break
        except tessera.OutcomeUnknown:
            unknown += 1
verdict(unknown < TRIES, f"{unknown} erases in a row ended as unknown")
