#!/usr/bin/env python3
"""Latency against load, for Tessera and for Valkey. It prints a line of JSON for each run.

Each run is the main job on a new cluster, with more clients than the last. A store's runs end once its gets
have a p99 of over 50 ms. TESSERA names the program, and flags after -- go to `tessera compare`.
"""

import argparse
import json

from fleet import OPS_PER_CLIENT, tessera


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[64, 200, 350, 500, 650, 800, 950, 1100])
    parser.add_argument("--stores", nargs="+", default=["tessera", "valkey"])
    parser.add_argument("compare_flags", nargs="*")
    options = parser.parse_args()
    command = (
        "compare --json --cases main --warmup 2 --seconds 4 --servers 10 --code 8+1 --memory 4GiB".split()
    )
    for store in options.stores:
        for clients in options.clients:
            load = ["--only", store, "--clients", clients, "--rate", clients * OPS_PER_CLIENT]
            row = json.loads(tessera(*command, *load, *options.compare_flags, "--", "--prefault"))["rows"][0]
            figures = {
                "store": row["store"],
                "offered": clients * OPS_PER_CLIENT,
                "get_p99_ms": round(row["gets"]["p99_us"] / 1000, 1),
                "write_p99_ms": round(row["writes"]["p99_us"] / 1000, 1),
                "failed": row["failed"] + row["unknown"],
            }
            print(json.dumps(figures), flush=True)
            if figures["get_p99_ms"] > 50:
                break


if __name__ == "__main__":
    main()
