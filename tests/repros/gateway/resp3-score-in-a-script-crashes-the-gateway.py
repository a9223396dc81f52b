#!/usr/bin/env python3
"""A script that has called redis.setresp(3) gets a sorted set's scores, as on Redis, and the gateway lives.

The gateway's reader of replies does not know RESP3's double, and takes the score for the length of a set. The
control stays with RESP2. Both want the same replies, since the connection itself speaks RESP2.
"""

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
FIRST = "" if CONTROL else "redis.setresp(3); "
SCORE = FIRST + "return redis.call('ZSCORE', KEYS[1], ARGV[1])"
SAVE = (
    FIRST
    + """local score = redis.call('ZSCORE', KEYS[1], 'ann')
if type(score) == 'table' then score = score.double end
return redis.call('SET', KEYS[2], math.max(tonumber(score) or 0, 1))"""
)
RANGE = FIRST + "return #redis.call('ZRANGE', KEYS[1], 0, -1, 'WITHSCORES')"
SCORES = {"ann": b"1.5", "bob": b"-3", "cy": b"0", "di": b"1", "ed": b"2", "flo": b"5", "gus": b"inf"}

with Cluster(memory="256MiB") as cluster:
    client, wrong = Resp(cluster.gateway(threads=1)), []
    gateway = cluster.children[-1]
    cluster.meant_to_crash.append(gateway)
    client("ZADD", "board", *(word for name, score in SCORES.items() for word in (score, name)))
    try:
        for name in ("ann", "bob", "cy"):
            if (got := client("EVAL_RO", SCORE, 1, "board", name)) != SCORES[name]:
                wrong.append(f"the score {SCORES[name].decode()} came as {got!r}")
        if client("EVAL", SAVE, 2, "board", "best") == "OK" and (got := client("GET", "best")) != b"1.5":
            wrong.append(f"a confirmed script stored {got!r} for 1.5")
        for _ in range(20):
            got = client("EVAL_RO", RANGE, 1, "board")
        if got != len(SCORES) * (2 if CONTROL else 1):
            wrong.append(f"a range gave {got!r}")
    except OSError:
        wrong.append(f"the gateway ended with {gateway.wait(10)}")
verdict(not wrong, "; ".join(wrong) or "every score was right")
