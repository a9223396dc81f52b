#!/usr/bin/env python3
"""Many clients load new keys as fast as they can, while the keepers' links are limited. It needs tc.

It prints a line of JSON, and the keepers' logs go to standard error. TESSERA_BIN names the folder of the
programs.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from lib.harness import isolate, leave, until  # noqa: E402
from lib.narrow import Narrow  # noqa: E402


def bytes_to_keepers(cluster: Narrow) -> int:
    links = json.loads(subprocess.check_output(["ip", "-j", "-s", "link"]))
    return sum(link["stats64"]["tx"]["bytes"] for link in links if link["ifname"] in cluster.keepers)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=16_000_000)
    parser.add_argument("--value-size", type=int, default=100)
    parser.add_argument("--clients", type=int, default=60)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--keeper-mbit", type=int, default=500, help="of each of two keepers' links")
    parser.add_argument("--announce", action="store_true", help="first tell `tune` how many keys will come")
    options = parser.parse_args()
    isolate()
    with Narrow(options.keys, shards=options.shards) as cluster:
        for keeper in cluster.keepers:
            cluster.shape(keeper, f"tbf rate {options.keeper_mbit}mbit burst 128kb latency 50ms")
        before, began = bytes_to_keepers(cluster), time.time()
        if options.announce:
            cluster.run("tune", keys=options.keys).check_returncode()
            until(lambda: cluster.status()["index_slots"] > options.keys * 1.3, 300, "the indexes have grown")
        growth_seconds = time.time() - began
        job = {name: vars(options)[name] for name in ("keys", "value_size", "clients")}
        bench = cluster.start_bench(**job, rate=1000, seconds=1)
        samples = [cluster.status()]
        while bench.poll() is None and samples[-1]["keys"] < options.keys:
            time.sleep(1)
            samples.append(cluster.status())
        seconds, received, keys = time.time() - began, bytes_to_keepers(cluster) - before, samples[-1]["keys"]
        keeper_seconds = cluster.seconds_of_cpu(cluster.keepers)
        logs = "".join((cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)
        bench.communicate()  # It reads every key back.
    print(logs, file=sys.stderr)
    pauses = [int(ms) for ms in re.findall(r"index resized .* paused for (\d+)", logs)]
    figures = {
        "all_right": bench.returncode == 0,
        "keys": keys,
        "keys_per_second": round(keys / seconds),
        "seconds_of_growth_ahead": round(growth_seconds, 1),
        "keeper_bytes_of_a_key": received // keys,
        "keeper_us_of_a_key": round(keeper_seconds / keys * 1e6, 2),
        "rehashes": len(pauses),
        "median_and_longest_pause_ms": [statistics.median(pauses), max(pauses)] if pauses else [],
        "samples": len(samples),
        "not_whole": sum(not sample["whole"] for sample in samples),
    }
    print(json.dumps(figures))
    return 1 if bench.returncode else 0


if __name__ == "__main__":
    leave(main())
