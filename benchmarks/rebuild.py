#!/usr/bin/env python3
"""The rate of a rebuild and its CPU time, where the keepers' links are the limit. It needs eight idle cores
and tc.

It prints a line of JSON. What the links have to spare is their rate, less what the keepers received before
the crash. A rebuild at 8+1 must receive eight bytes for each that it makes. TESSERA_BIN names the folder of
the programs.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from lib.harness import isolate, leave, until  # noqa: E402
from lib.narrow import OPS_PER_CLIENT, Narrow  # noqa: E402

K = 8


def read_meters(cluster: Narrow, survivors: list[str]) -> list[float]:
    """The time, the bytes that keepers have received, and the CPU seconds of keepers and of servers."""
    devices = json.loads(subprocess.check_output(["ip", "-j", "-s", "link"]))
    received = sum(each["stats64"]["tx"]["bytes"] for each in devices if each["ifname"] in cluster.keepers)
    return [time.time(), received, *map(cluster.seconds_of_cpu, (cluster.keepers, survivors))]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keepers", type=int, default=2)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=20_000, help="operations a second of the main job")
    parser.add_argument("--mbit", type=int, default=1000, help="of each server's link")
    parser.add_argument("--keeper-mbit", type=int, default=250)
    options = parser.parse_args()
    isolate()
    with Narrow(options.keys, options.keepers, options.shards) as cluster:
        cluster.load_and_limit(options.mbit, options.keeper_mbit)
        # It has no copy, so the time is the rebuild's alone.
        bystanders = (each for each in cluster.status()["servers"] if each["homes"] + each["standbys"] == 0)
        victim = cluster.node_at(max(bystanders, key=lambda each: int(each["allocated_bytes"]))["address"])
        survivors = [node for node in cluster.servers if node != victim]
        job = {"keys": options.keys, "clients": max(options.rate // OPS_PER_CLIENT, 1), "no_load": True}
        # Twice as long as the links allow.
        seconds = 20 + 2 * options.keys * 1250 * 8e-6 / options.keepers / options.keeper_mbit
        load = cluster.start_bench(**job, rate=options.rate, seconds=seconds)
        time.sleep(8)
        start = read_meters(cluster, survivors)
        time.sleep(7)
        crash = read_meters(cluster, survivors)
        moved = cluster.status()["moved_bytes"]
        cluster.kill(victim)
        until(lambda: not cluster.status()["whole"], 10, "the crash shows")
        until(lambda: cluster.status()["whole"], 200, "the cluster is whole")
        end = read_meters(cluster, survivors)
        result = cluster.finish(load)
        made = cluster.status()["moved_bytes"] - moved
    before, during = ([b - a for a, b in zip(*pair)] for pair in ((start, crash), (crash, end)))
    spare = options.keepers * options.keeper_mbit * 1e6 / 8 - before[1] / before[0]
    keepers, servers = ((during[i] - before[i] * during[0] / before[0]) / made * 1e9 for i in (2, 3))
    figures = {
        "keepers": options.keepers,
        "shards": options.shards,
        "mb": round(made / 1e6),
        "seconds": round(during[0], 1),
        "share_of_spare": round(K * made / during[0] / spare, 2),
        "links_busy": round(during[1] / during[0] / (options.keepers * options.keeper_mbit / 8e-6), 2),
        "cpu_seconds_a_gb": {"keepers": round(keepers, 1), "servers": round(servers, 1)},
        "failed": result["failed"],
    }
    print(json.dumps(figures))
    return 1 if result["failed"] else 0


if __name__ == "__main__":
    leave(main())
