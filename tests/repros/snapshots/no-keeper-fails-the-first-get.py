#!/usr/bin/env python3
"""With every keeper down and every server healthy, each get is answered under the default settings.

docs/promises.md, "When the assumptions fail". One gateway has been idle since before the keepers were killed,
and another starts afterwards. A new client of the library and a command read too. There are three groups. In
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
    assert not cluster.load("put", "player:", 100, 100)["failure"]
    time.sleep(3)
    for keeper in [] if CONTROL else [name for name in cluster.pids if name.startswith("keeper")]:
        cluster.signal(keeper)
    time.sleep(1.5)  # Their stamps have just become old.
    failed = {"a gateway that was in use": failures(used, 0.05), "an idle one": failures(idle)}
    failed["a new one"] = failures(cluster.gateway())
    failed["the library"] = cluster.load("get", "player:", 100, 100)["not_right"]
    failed["commands"] = sum(cluster.run("get", key).stdout != b"100" for key in KEYS[:3])
verdict(
    not any(failed.values()),
    "gets that failed: " + ", ".join(f"{count} of {whose}" for whose, count in failed.items()),
)
