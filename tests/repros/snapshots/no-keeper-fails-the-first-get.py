#!/usr/bin/env python3
"""With every keeper down and every server healthy, a gateway that was running answers each get.

docs/promises.md, "When the assumptions fail". One gateway is in use, and another has been idle since
before the keepers were killed. There are three groups. A write and a new client are refused, and told why. In
the control the keepers live.
"""

import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
KEYS = [f"gold:{n}" for n in range(60)]


def failures(port, pause=0):
    store = Resp(port)
    return sum(time.sleep(pause) or store("GET", key) != b"100" for key in KEYS)


with Cluster(servers=9, groups=3, code="2+1", shards=3, memory="256MiB") as cluster:
    idle, used = cluster.gateway(), cluster.gateway()
    assert set(Resp(used).all(("SET", key, 100) for key in KEYS)) == {"OK"}
    time.sleep(3)
    for keeper in [] if CONTROL else [name for name in cluster.pids if name.startswith("keeper")]:
        cluster.signal(keeper)
    time.sleep(1.5)  # Their stamps have just become old.
    failed = {"a gateway that was in use": failures(used, 0.05), "an idle one": failures(idle)}
    refusals = [
        str(Resp(used)("SET", KEYS[0], 100)),
        cluster.run("get", KEYS[0], timeout_ms=1000).stderr.decode(),
    ]
verdict(
    not any(failed.values()) and all(("no keeper" in refusal) != CONTROL for refusal in refusals),
    "gets that failed: "
    + ", ".join(f"{count} of {whose}" for whose, count in failed.items())
    + f"; {refusals}",
)
