#!/usr/bin/env python3
"""One of the shipped alerts fires for a memory server that crashes every 8 s, and takes the group's
protection with it each time.

In the control it stays dead. It needs promtool. On 7f6d071 no outage lasts the 2 minutes of
TesseraServerDown, and TesseraFrequentFailovers does not count a server that holds only blocks. Keepers
move blocks back to it as soon as it is up.
"""

import json
import re
import subprocess
import sys
import time
import urllib.request

from lib.byhand import ByHand
from lib.harness import CHECKOUT, CONTROL, isolate, verdict

isolate()
with ByHand(servers=7) as cluster:
    cluster.load("put", "k", 20_000, 12_000)
    time.sleep(3)
    holders = [server for server in cluster.status()["servers"] if not server["homes"] + server["standbys"]]
    victim = cluster.node_at(max(holders, key=lambda server: server["allocated_bytes"])["address"])
    url, pages, exposed = f"http://{cluster.ips['keeper-0']}:7101/metrics", [], 0
    for second in range(32):
        if second % 8 == 0:
            cluster.kill(victim)
            exposed += cluster.status()["can_lose"] == 0
        if second % 8 == 1 and not CONTROL:
            cluster.boot(victim)
        page = (
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode() + "up 1\n"
        )
        pages.append(
            {
                (name, labels): value
                for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", page, re.M)
            }
        )
        time.sleep(1)

    # Prometheus is shown those pages again and again, one every 5 s, for 32 minutes. JSON is YAML too.
    series = [
        {
            "series": f'{name}{{job="tessera",{labels}}}',
            "values": " ".join(page.get((name, labels), "_") for page in pages * 12),
        }
        for name, labels in pages[-1]
    ]
    (cluster.dir / "test.yml").write_text(
        json.dumps(
            {
                "rule_files": [str(CHECKOUT / "packaging/alerts.yml")],
                "evaluation_interval": "15s",
                "tests": [
                    {
                        "interval": "5s",
                        "input_series": series,
                        "promql_expr_test": [
                            {
                                "expr": (
                                    'count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[31m]))'
                                ),
                                "eval_time": "31m",
                                "exp_samples": [],
                            }
                        ],
                    }
                ],
            }
        )
    )
    test = subprocess.run(
        ["promtool", "test", "rules", cluster.dir / "test.yml"], capture_output=True, text=True
    )
    firing = sorted(set(re.findall(r'alertname="(\w+)"', test.stdout + test.stderr)))
    if test.returncode and not firing:
        sys.exit(f"promtool failed: {test.stderr[-150:]}")
verdict(
    firing,
    (
        f"{exposed} of 4 rounds began with the group unable to lose a server; alerts:"
        f" {', '.join(firing) or 'none'}"
    ),
)
