#!/usr/bin/env python3
# Marks: open
"""A watch of an unchanged key does not fetch its value at each look, whichever call wrote it.

A transaction writes a value of 1 MB, which is then watched for 2 s. In the control a put writes it.
"""

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as game:
    value = b"c" * 1_000_000
    if CONTROL:
        game.put("config", value)
    else:
        game.commit([tessera.Step.put("config", value), tessera.Step.increment("config:edition")])
    game.flush()
    seen, before = game.watch("config").version, game.stats()["bytes_received"]
    assert game.watch("config", seen, timeout=2) is None
    megabytes = (game.stats()["bytes_received"] - before) / 1e6
verdict(megabytes < 5, f"the watch received {megabytes:.1f} MB in 2 s, in which nothing changed")
