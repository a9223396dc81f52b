#!/usr/bin/env python3
"""The bytes that keepers receive and send for each write of the main job, once cleaning has settled.

It counts whole packets, which a busy machine hardly changes. It needs nft, and ends with a line of JSON.
TESSERA_BIN names the folder of the programs.
"""

import argparse
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from busy_links import Meter  # noqa: E402
from lib.harness import isolate, leave, until  # noqa: E402
from lib.narrow import OPS_PER_CLIENT, Narrow  # noqa: E402

SHARE_OF_WRITES = 0.15


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"keys": 1_000_000, "rate": 140_000, "shards": 10, "warmup": 40, "seconds": 20}
    for name, value in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=value)
    options = parser.parse_args()
    isolate()
    with Narrow(options.keys, shards=options.shards) as cluster:
        cluster.bench(keys=options.keys, clients=2, rate=1000, seconds=1)
        until(lambda: cluster.status()["live_bytes"] > 1200 * options.keys, 60, "the load is folded")
        job = {"keys": options.keys, "clients": options.rate // OPS_PER_CLIENT, "rate": options.rate}
        load = cluster.start_bench(**job, no_load=True, warmup=options.warmup, seconds=options.seconds + 2)
        meter = Meter(cluster)
        time.sleep(options.warmup)
        first, before, began = cluster.status(), meter.read(), time.time()
        time.sleep(options.seconds)
        last, flows, seconds = cluster.status(), meter.read() - before, time.time() - began
        result = cluster.finish(load)
        writes = result["ops_per_second"] * SHARE_OF_WRITES * seconds
        counts = {
            "received": sum(
                n for (a, b), n in flows.items() if a in cluster.servers and b in cluster.keepers
            ),
            "sent": sum(n for (a, b), n in flows.items() if a in cluster.keepers and b in cluster.servers),
            "folded": last["folded_bytes"] - first["folded_bytes"],
            "cleaned": last["cleaned_bytes"] - first["cleaned_bytes"],
        }
        figures: dict[str, float] = {name: round(count / writes) for name, count in counts.items()}
        figures["garbage"] = round(last["garbage_bytes"] / last["live_bytes"], 3)
        print(json.dumps(figures | {name: result[name] for name in ("ops_per_second", "wrong", "failed")}))
    leave(0)


if __name__ == "__main__":
    main()
