#!/usr/bin/env python3
"""A script with ONCE that is sent again publishes its message once.

There is no fault. A bare PUBLISH takes no ONCE, so a game wraps it in a script with a key and a request id,
and repeats that as it would after a broken connection. The script changes no key, so its id is stored as
declined. A repeat runs it again, finds again that it changes nothing, and publishes. In the control it also
writes its key.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

SCRIPT = "redis.call('INCR', KEYS[1]) " * CONTROL + "return redis.call('PUBLISH', 'prizes', ARGV[1])"

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    port = cluster.gateway(threads=1, timeout_ms=10_000)
    listener, game = Resp(port), Resp(port)
    listener("SUBSCRIBE", "prizes")
    answers = [game("ONCE", "prize-7", "EVAL", SCRIPT, 1, "prizes:ann", "100 gold") for _ in range(3)]
    game("PUBLISH", "prizes", "end")
    heard = len(list(iter(lambda: listener.read()[2], b"end")))
verdict(heard == 1, f"three sendings with one id got {answers}, and the subscriber heard {heard} messages")
