#!/usr/bin/env python3
"""One server of forty has a slower link than its load needs. It needs eight idle cores and tc.

The main job runs on four groups with limited links, first with all alike, and then with one narrower. In the
second case clients either drop what is refused, or wait and repeat it. The script prints a line of JSON for
each run. TESSERA_BIN names the folder of the programs.
"""

import argparse
import json
import statistics
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from lib.harness import isolate, leave  # noqa: E402
from lib.narrow import OPS_PER_CLIENT, Narrow  # noqa: E402

WARMUP = 3


def bytes_sent(cluster: Narrow) -> list[int]:
    lines = (line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counts = {words[0].rstrip(":"): int(words[1]) for words in lines}
    return [counts[server] for server in cluster.servers]


def limit(cluster: Narrow, server: str, mbit: float, options: argparse.Namespace) -> None:
    bucket = f"tbf rate {mbit}mbit burst 96kb latency {options.queue_ms}ms mpu {options.least_packet}"
    cluster.shape(server, bucket)


def measure(cluster: Narrow, case: str, options: argparse.Namespace) -> dict[str, Any]:
    limit(cluster, cluster.servers[0], options.mbit if case == "even" else options.slow_mbit, options)
    job = {"keys": cluster.keys, "clients": options.clients, "rate": options.clients * options.client_rate}
    job |= {"drop_refused": True} if case == "drop" else {}
    load = cluster.start_bench(**job, no_load=True, warmup=WARMUP, seconds=options.seconds, series=True)
    time.sleep(WARMUP + 2)
    before = bytes_sent(cluster)
    time.sleep(options.seconds - 2)
    mbit = [(b - a) * 8e-6 / (options.seconds - 2) for a, b in zip(before, bytes_sent(cluster), strict=True)]
    status = cluster.status()
    time.sleep(2)
    limit(cluster, cluster.servers[0], options.mbit, options)  # The last check reads every key.
    result = cluster.finish(load)
    return {
        "case": case,
        "offered": job["rate"],
        "done": round(statistics.mean(second["count"] for second in result["series"][:-1])),
        "refused": result["busy"],
        "failed": sum(second["errors"] for second in result["series"]),
        "first_failure": result.get("first_failure"),
        "p50_ms": [round(second["p50_us"] / 1000, 1) for second in result["series"]],
        "get_p99_ms": round(result["gets"]["p99_us"] / 1000),
        "write_p99_ms": round(result["writes"]["p99_us"] / 1000),
        "longest_ms": round(result["max_us"] / 1000),
        "messages_per_1000": round(1000 * result["per_op"]["messages"]),
        "decoded_per_1000": round(1000 * result["per_op"]["degraded_reads"], 1),
        "slow_mbit": round(mbit[0], 1),
        "its_group_mbit": round(statistics.mean(mbit[1:10]), 1),
        "median_mbit": round(statistics.median(mbit), 1),
        "mib_in_logs": status["log_bytes"] >> 20,
        "failovers": status["failovers"],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=("even", "drop", "repeat"))
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--keys", type=int, default=300_000)
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--client-rate", type=int, default=2 * OPS_PER_CLIENT)
    parser.add_argument("--mbit", type=float, default=60, help="of each server's link")
    parser.add_argument("--slow-mbit", type=float, default=25)
    parser.add_argument("--queue-ms", type=int, default=200, help="a link drops what would wait longer")
    parser.add_argument(
        "--least-packet", type=int, default=0, help="bytes that a packet counts as, so that messages bind"
    )
    parser.add_argument("--round-trip-ms", type=int, default=0, help="needs twice the cores")
    parser.add_argument("--seconds", type=int, default=15)
    options = parser.parse_args()
    isolate()
    layout = {"groups": options.groups, "homes": 10, "memory": "1GiB"}
    failed = 0
    with Narrow(options.keys, 2, 10 * options.groups, options.round_trip_ms, **layout) as cluster:
        cluster.bench(keys=cluster.keys, clients=4, rate=1000, seconds=2)
        for server in cluster.servers:
            limit(cluster, server, options.mbit, options)
        for case in options.cases or ("even", "drop", "repeat"):
            figures = measure(cluster, case, options)
            failed += figures["failed"]
            print(json.dumps(figures), flush=True)
        for keeper in cluster.keepers:
            lines = (cluster.dir / f"{keeper}.log").read_text().splitlines()
            print(*(line for line in lines if " info " not in line), sep="\n", file=sys.stderr)
    return 1 if failed else 0


if __name__ == "__main__":
    leave(main())
