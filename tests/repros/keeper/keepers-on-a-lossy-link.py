#!/usr/bin/env python3
"""While the keepers' link loses packets, and every server is well and every client's path is clean, no
request fails or waits over 2 s.

It needs `nft`, and takes about 70 s. LOSS sets the percentage of the keepers' packets that are dropped.
"""

import os
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
LOSS, SECONDS = int(os.environ.get("LOSS", 15)), 50
with ByHand(memory="1GiB", apart=True) as cluster:
    cluster.bench(keys=200_000, seconds=1, clients=4, rate=1000)
    bench = cluster.start_bench(
        keys=200_000, no_load=True, clients=8, rate=16_000, reads=0.6, seconds=SECONDS
    )
    keepers = ", ".join(cluster.ips[keeper] for keeper in cluster.keepers)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table ip lossy {{
        chain forward {{ type filter hook forward priority 0;
            ip saddr {{ {keepers} }} numgen random mod 100 < {0 if CONTROL else LOSS} drop; }}
    }}""",
    )
    time.sleep(SECONDS)
    subprocess.run(["nft", "delete", "table", "ip", "lossy"], check=True)
    result = cluster.finish(bench)
    failovers = sum(
        (cluster.dir / f"{keeper}.log").read_text().count("failover to epoch") for keeper in cluster.keepers
    )
failed = result["failed"] + result["unknown"]
verdict(
    result["max_us"] <= 2e6 and not failed,
    (
        f"longest wait {result['max_us'] / 1e6:.1f} s (goal 2), {failed} failed, {failovers} failovers with"
        f" no server down; {result.get('first_failure') or ''}"
    ),
)
