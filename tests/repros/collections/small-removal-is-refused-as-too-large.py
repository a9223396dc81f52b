#!/usr/bin/env python3
# Marks: open
"""A command that removes a kilobyte from a large collection is not refused for the limit of 1 MiB.

If it removes over 64 entries and most of them, the rest is rewritten as a whole head, however large that is.
In the control it removes the same entries in two commands.
"""

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

SMALL, LARGE = 100, 60

isolate()
with Cluster(memory="256MiB") as cluster:
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    jobs = [f"job:{n}".ljust(10 if n < SMALL else 30_000, ".") for n in range(SMALL + LARGE)]
    store.all(
        [("RPUSH", "queue", job) for job in jobs] + [("ZADD", "due", *each) for each in enumerate(jobs)], 1
    )
    if (store("LLEN", "queue"), store("ZCARD", "due")) != (len(jobs), len(jobs)):
        raise SystemExit("the jobs did not load")
    replies = []
    for part in (1, 2) if CONTROL else (2,):
        replies.append(store("LPOP", "queue", SMALL // 2 if CONTROL else SMALL))
        replies.append(store("ZREMRANGEBYSCORE", "due", "-inf", f"({part * SMALL // 2}"))
refusals = [reply for reply in replies if isinstance(reply, Refused)]
verdict(
    not refusals, f"{len(refusals)} of {len(replies)} removals of 1,000 bytes were refused {refusals[:1]}"
)
