#!/usr/bin/env python3
"""A read-only script cannot publish, as on Redis, which counts PUBLISH as a write there.

The gateway lets both EVAL_RO and a script with the flag no-writes publish, for every user who is not
read-only. A preview of a reward script so announces a reward that it has not given. In the control the
scripts call SET.
"""

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

CALL = f"return redis.call('{'SET' if CONTROL else 'PUBLISH'}', KEYS[1], 'sword')"
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    port = cluster.gateway()
    game, listener = Resp(port), Resp(port)
    listener("SUBSCRIBE", "rewards")
    answers = [
        game("EVAL_RO", CALL, 1, "rewards"),
        game("EVAL", "#!lua flags=no-writes\n" + CALL, 1, "rewards"),
    ]
    game("PUBLISH", "rewards", "end")
    heard = list(iter(lambda: listener.read()[2], b"end"))
verdict(
    not heard and all(isinstance(each, Refused) for each in answers),
    f"the scripts answered {[str(each)[:40] for each in answers]}, and the subscriber heard {heard}",
)
