#!/usr/bin/env python3
# Marks: open
"""Python's `ttl` reads the expiry of a collection, as that of C++ does.

It makes the hash of the example in docs/collections.md. The control makes a string.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as game:
    game.put("room:7", "4", ttl=3600) if CONTROL else game.command("hset", "room:7", "seats", 4, ttl=3600)
    try:
        left = game.ttl("room:7")
    except tessera.Error as error:
        left = error
verdict(isinstance(left, float) and left > 3500, f"ttl gave {left!r}")
