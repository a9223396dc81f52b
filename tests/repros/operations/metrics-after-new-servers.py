#!/usr/bin/env python3
"""A keeper's metrics still describe the cluster after it has moved to new servers, and the old ones have
been removed and stopped.
"""

import http.client
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()


def gauges():
    keeper = http.client.HTTPConnection(cluster.ips["keeper-0"], 7101, timeout=10)
    keeper.request("GET", "/metrics")
    lines = keeper.getresponse().read().decode().splitlines()
    return dict(
        line.rsplit(" ", 1)
        for line in lines
        if line.startswith(("tessera_serving", "tessera_whole", "tessera_can_lose"))
    )


with ByHand(servers=5) as cluster:
    old, new = cluster.by_duty(), [cluster.extra_server()[1] for _ in range(5)]
    cluster.run("add-server", *new, timeout_s=10).check_returncode()
    cluster.run("drain", *old, timeout_s=20).check_returncode()
    cluster.run("remove-server", *old).check_returncode()
    config = cluster.dir / "cluster.toml"
    config.write_text(
        config.read_text().partition("[[server]]")[0] + "".join(f'[[server]]\naddress = "{a}"\n' for a in new)
    )
    cluster.kill(*([] if CONTROL else cluster.servers))
    cluster.run("wait", timeout_s=10).check_returncode()
    end = time.monotonic() + 10
    while float((seen := gauges()).get("tessera_whole", 0)) != 1 and time.monotonic() < end:
        time.sleep(0.5)
verdict(
    float(seen.get("tessera_whole", 0)) == 1, f"status says serving and whole, and the metrics say {seen}"
)
