#!/usr/bin/env python3
"""When puts fail because the logs are full and are not being folded, one of the shipped alerts fires.

On 7f6d071, packaging/alerts.yml:53 waits for 90%, and ordinary writes stop at 75%. It needs promtool.
"""

import json
import re
import subprocess
import sys
import time
import urllib.request

from lib.harness import CHECKOUT, CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    store = Resp(cluster.gateway(unordered=True, timeout_ms=500))
    if not CONTROL:
        cluster.run("tune", fold_paused=1).check_returncode()
        time.sleep(1.5)
    for batch in range(100 if CONTROL else 5000):
        replies = store.all(("SET", f"item:{batch}:{n}", b"x" * 1200) for n in range(200))
        if (failed := sum(reply != "OK" for reply in replies)) == len(replies):
            break
    time.sleep(4)
    keeper = json.loads((cluster.dir / "nodes/keeper-0.json").read_text())["address"]
    page = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://{keeper}/metrics")
        .read()
        .decode()
    )
    failed = sum(reply != "OK" for reply in store.all(("SET", f"late:{n}", b"x" * 1200) for n in range(200)))

    # Prometheus is shown that page for half an hour. JSON is YAML too.
    samples = re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", page + "up 1\n", re.M)
    series = [
        {"series": f'{name}{{job="tessera",{labels}}}', "values": f"{value}+0x30"}
        for name, labels, value in samples
    ]
    (cluster.dir / "test.yml").write_text(
        json.dumps(
            {
                "rule_files": [str(CHECKOUT / "packaging/alerts.yml")],
                "tests": [
                    {
                        "interval": "1m",
                        "input_series": series,
                        "promql_expr_test": [
                            {"expr": 'ALERTS{alertstate="firing"}', "eval_time": "30m", "exp_samples": []}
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
    status = cluster.status()
fullest = max(shard["log_bytes"] for shard in status["shards"]) / status["geometry"]["log_bytes"]
verdict(
    bool(failed) == bool(firing),
    (
        f"{failed} of 200 puts fail, with the fullest log at {fullest:.0%}; alerts:"
        f" {', '.join(firing) or 'none'}"
    ),
)
