#!/usr/bin/env python3
"""A script that has chosen RESP3 gets each score as {double = score}, as on Redis.

It gets false, as for an absent member, if the score is a negative whole number, and an empty set if it is 0
or has a fraction. So a script that keeps each player's best result overwrites a better one, and answers OK.
The control is the same script in RESP2.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

KEEP_THE_BEST = f"""
redis.setresp({2 if CONTROL else 3})
local old = redis.call('ZSCORE', KEYS[1], ARGV[1])
old = old and {"tonumber(old)" if CONTROL else "old.double"}
if not old or tonumber(ARGV[2]) > old then redis.call('ZADD', KEYS[1], ARGV[2], ARGV[1]) end
return redis.status_reply('OK')
"""
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    game = Resp(cluster.gateway())
    assert game("ZADD", "best", 97.5, "ann", -3, "bob") == 2
    answers = [game("EVAL", KEEP_THE_BEST, 1, "best", *worse) for worse in (("ann", 12.5), ("bob", -40))]
    scores = game("ZMSCORE", "best", "ann", "bob")
verdict(
    scores == [b"97.5", b"-3"],
    f"two worse results got {answers}, and the best, 97.5 and -3, are now {scores}",
)
