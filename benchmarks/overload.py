#!/usr/bin/env python3
"""Offers a cluster more than it can do. It prints a line of JSON for each run.

Ten servers at 8+1, the keepers and etcd share the first few cores, and clients of the main job get the
others. All clients of a run start at once, and drop what is refused. In a last run most of the clients are
stopped half-way, which shows how soon the rest are served normally again. TESSERA names the program.
"""

import argparse
import json
import os
import subprocess
import time
from typing import Any

from fleet import OPS_PER_CLIENT, TESSERA, local_cluster, status, tessera

LASTING_CLIENTS = 100


def start_clients(clients: int, seconds: int, *flags: object) -> "subprocess.Popen[bytes]":
    load = ["--clients", clients, "--rate", clients * OPS_PER_CLIENT, "--seconds", seconds]
    command = [TESSERA, "bench", "--json", "--no-load", "--drop-refused", *load, *flags]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE)


def describe(bench: "subprocess.Popen[bytes]") -> dict[str, Any]:
    result = json.loads(bench.communicate()[0])
    return {
        "wrong": result["wrong"],
        "failed": result["failed"] + result["unknown"],
        "longest_ms": round(result["max_us"] / 1000),
        "thousands_done": [round(second["count"] / 1000) for second in result["series"]],
        "get_p99_ms": [round(second["gets"]["p99_us"] / 1000) for second in result["series"]],
    }


def recover_from(clients: int, seconds: int) -> dict[str, Any]:
    # Each run checks its own keys, so two at once must not share any.
    tessera("bench", "--key-prefix", "others:", "--rate", 1000, "--seconds", 0.1)
    lasting = start_clients(LASTING_CLIENTS, seconds)
    with start_clients(clients - LASTING_CLIENTS, seconds, "--key-prefix", "others:") as others:
        time.sleep(seconds // 2)
        others.terminate()
    return {"lasting_clients": LASTING_CLIENTS, "others_end_at_s": seconds // 2} | describe(lasting)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4, help="for the cluster")
    parser.add_argument("--clients", type=int, nargs="+", default=[300, 600, 1500])
    parser.add_argument("--seconds", type=int, default=16, help="of each run")
    options = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: options.cores])
    with local_cluster("--servers", 10, "--code", "8+1", "--memory", "4GiB", "--prefault"):
        os.sched_setaffinity(0, cores[options.cores :])
        tessera("bench", "--rate", 1000, "--seconds", 0.1)
        for clients in options.clients:
            figures = describe(start_clients(clients, options.seconds))
            print(json.dumps({"clients": clients, "failovers": status()["failovers"]} | figures), flush=True)
        print(json.dumps(recover_from(options.clients[-1], options.seconds)))


if __name__ == "__main__":
    main()
