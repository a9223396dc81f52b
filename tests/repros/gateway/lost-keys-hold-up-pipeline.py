#!/usr/bin/env python3
# Marks: test
"""Commands behind one that has waited out the timeout are answered at once, also when it ends as LOST, so
no client sends them again.

Promise G4 (docs/gateway.md: "Commands queued behind one that timed out get TRYAGAIN at once"), and with
it C20's "other keys work".

The trigger is the loss of one shard's home and standby, in one group of two. A client pipelines INCRBY
on 40 keys, and like redis-py 6 and later, or go-redis, sends the pipeline again, up to three times,
after 5 s without all its replies. Each lost key takes the whole 2 s, one after another, and the intact
keys between them are raised at every attempt. The control holds the same shard up without losing it
(one server dead, keepers paused), so that its keys time out as TRYAGAIN.

The cause is src/gateway/channel.cpp:55, which sheds only after TESSERA_UNAVAILABLE and TESSERA_UNKNOWN.
A request for a lost key waits 3 s (src/store/lookup.cpp:11), so with the default timeout it always runs
to its deadline, and ends there as TESSERA_LOST.
"""

import contextlib
import signal
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
RETRIES, PATIENCE = 3, 5


def pipeline(port, commands):
    for _ in range(1 + RETRIES):
        client, deadline, replies = Resp(port), time.monotonic() + PATIENCE, []
        client.socket.sendall(b"".join(encode(*command) for command in commands))
        with contextlib.suppress(TimeoutError):
            for _ in commands:
                client.socket.settimeout(max(deadline - time.monotonic(), 0.001))
                replies.append(client.read())
            return replies
        client.replies.close(), client.socket.close()


with Cluster(servers=12, groups=2, memory="256MiB") as cluster:
    port, prober = cluster.gateway(threads=1), Resp(
        cluster.gateway(threads=1, unordered=True, timeout_ms=300)
    )
    keys = [f"gold:{n}" for n in range(100)]
    prober.all(("SET", key, 0) for key in keys)
    # Until a connection has seen how small its values are it makes two reads at once, and two lost keys
    # would then make all the others look lost.
    assert set(prober.all(("GET", key) for key in keys)) == {b"0"}
    shard = cluster.status()["shards"][0]
    if CONTROL:
        for keeper in [name for name in cluster.pids if name.startswith("keeper")]:
            cluster.signal(keeper, signal.SIGSTOP)
    for address in [shard["home"]] + ([] if CONTROL else shard["standbys"]):
        cluster.signal(cluster.node_at(address))
    time.sleep(3)
    works = dict(zip(keys, (got == b"0" for got in prober.all(("GET", key) for key in keys))))
    intact, lost = ([key for key in keys if works[key] == wanted] for wanted in (True, False))
    batch = intact[:16] + [key for pair in zip(intact[16:], lost[:12]) for key in pair]
    start = time.monotonic()
    replies = pipeline(port, [("INCRBY", key, 100) for key in batch])
    seconds = time.monotonic() - start
    gold = max(int(got) for got in prober.all(("GET", key) for key in intact))
verdict(
    replies and gold <= 100,
    (
        f"{'answered' if replies else 'no full answer'} after {seconds:.1f} s; gold after one INCRBY of 100:"
        f" {gold}"
    ),
)
