#!/usr/bin/env python3
"""Latency against load where the network is the limit. It prints a line of JSON for each run.

Ten servers, all of them homes, each have a link of limited rate, and the traffic is encrypted. It needs eight
idle cores and tc. TESSERA_BIN names the folder of the programs.
"""

import argparse
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from lib.harness import isolate, leave  # noqa: E402
from lib.narrow import OPS_PER_CLIENT, Narrow  # noqa: E402


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[2, 12, 17])
    parser.add_argument("--keys", type=int, default=200_000)
    parser.add_argument("--mbit", type=int, default=100, help="of each server's link")
    parser.add_argument("--keeper-mbit", type=int, default=1000)
    parser.add_argument("--round-trip-ms", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=15, help="of each run")
    options = parser.parse_args()
    isolate()
    with Narrow(options.keys, round_trip_ms=options.round_trip_ms) as cluster:
        cluster.load_and_limit(options.mbit, options.keeper_mbit)
        for clients in options.clients:
            job = {"keys": options.keys, "clients": clients, "rate": clients * OPS_PER_CLIENT}
            result = cluster.bench(**job, no_load=True, drop_refused=True, warmup=4, seconds=options.seconds)
            rate = result["ops_per_second"]
            figures = {
                "clients": clients,
                "ops_per_second": round(rate),
                "mbit_to_clients": round(rate * result["per_op"]["bytes_received"] * 8e-6),
                "messages_per_op": round(result["per_op"]["messages"], 3),
                "p50_ms": round(result["p50_us"] / 1000, 1),
                "p99_ms": round(result["p99_us"] / 1000, 1),
                "p50_ms_by_second": [round(second["p50_us"] / 1000) for second in result["series"]],
                "failed": result["failed"] + result["unknown"],
                "failovers": cluster.status()["failovers"],
            }
            print(json.dumps(figures), flush=True)
    return 0


if __name__ == "__main__":
    leave(main())
