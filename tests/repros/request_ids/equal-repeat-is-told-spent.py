#!/usr/bin/env python3
# Marks: open
"""A write with the same operation, value and expiry is a repeat, from any client.

Items: P52 and P86. There is no fault. A game's order is sent again by another program, which uses the
gateway, or spells a command in capitals. It is told that a different write has used the id. In the control
each is repeated as it was first sent.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate_with_package, verdict

tessera = isolate_with_package()
with Cluster(memory="256MiB") as cluster, tessera.Client(cluster.dir / "cluster.toml") as game:
    redis, answers = Resp(cluster.gateway()), []
    for first, again in (
        (lambda: game.put("save", "v", request_id="a"), lambda: redis("ONCE", "a", "SET", "save", "v")),
        (lambda: game.increment("gold", 5, request_id="b"), lambda: redis("ONCE", "b", "INCRBY", "gold", 5)),
        (
            lambda: game.command("sadd", "bag", "sword", request_id="c"),
            lambda: game.command("SADD", "bag", "sword", request_id="c"),
        ),
    ):
        first()
        try:
            answers.append(str((first if CONTROL else again)()))
        except tessera.Error as error:
            answers.append(error.status.name)
    assert redis("GET", "gold") == b"5"
verdict(not any("SPENT" in each for each in answers), f"the repeats got {[each[:15] for each in answers]}")
