#!/usr/bin/env python3
"""Fills one encrypted shard to 85%, and overwrites its keys uniformly at a fixed rate.

It prints one line of JSON, about the time after the warm-up. The keeper has kept up if the rate was reached
and the log stayed level. With --ttl-ms every put expires. Flags after -- go to `tessera up`. TESSERA names
the program. The defaults need about 12 GB and 16 cores. With --gbit each process has a link of limited rate,
for which it needs tc, and TESSERA_BIN names the program's folder.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from fleet import TESSERA, cpu_seconds, encrypt, local_cluster, status, tessera

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from lib.byhand import ByHand  # noqa: E402
from lib.harness import isolate, leave  # noqa: E402

FULL = 0.85


def load(keys: int) -> Any:
    """Returns the status once those keys have been folded."""
    tessera("bench", "--keys", keys, "--clients", 4, "--rate", 100, "--seconds", 0.05)
    while (now := status())["log_bytes"] > 0 or now["keys"] < keys:
        time.sleep(0.2)
    return now


def clocks(pids: dict[str, int]) -> dict[str, float]:
    return {
        role: sum(cpu_seconds(pid) for node, pid in pids.items() if node.startswith(role))
        for role in ("keeper", "memd")
    }


def measure(pids: dict[str, int], options: argparse.Namespace) -> dict[str, Any]:
    filled = load(keys := 100_000)
    for share in (0.7, FULL):  # The room is known better once the index has grown.
        filled = load(keys := int(share * filled["usable_bytes"] / filled["live_bytes"] * keys))
    job = ["bench", "--json", "--no-load", "--keys", keys, "--reads", 0, "--zipf", 0, "--rate", options.rate]
    job += ["--clients", options.clients, "--warmup", options.warmup, "--seconds", options.seconds]
    if options.ttl_ms:
        job += ["--expiring", 1, "--ttl-ms", options.ttl_ms]
    with subprocess.Popen([TESSERA, *map(str, job)], stdout=subprocess.PIPE, text=True) as bench:
        time.sleep(options.warmup)
        began, before, seen = time.monotonic(), clocks(pids), [status()]
        while time.monotonic() < began + options.seconds - 0.5:
            time.sleep(0.5)
            seen.append(status())
        took, after = time.monotonic() - began, clocks(pids)
        result = json.loads(bench.communicate()[0])
    seconds = (seen[-1]["written_at_ms"] - seen[0]["written_at_ms"]) / 1000
    counters = ("logged_writes", "expired_keys", "folded_bytes", "cleaned_bytes")
    logs = [each["log_bytes"] / 1e6 for each in seen]
    half = len(logs) // 2
    return {
        "keys": keys,
        "full": [round(each["live_bytes"] / each["usable_bytes"], 2) for each in (filled, seen[-1])],
        "a_second": {name: round((seen[-1][name] - seen[0][name]) / seconds) for name in counters},
        "mean_log_mb_by_half": [round(sum(part) / len(part)) for part in (logs[:half], logs[half:])],
        "garbage": [round(each["garbage_bytes"] / each["stored_bytes"], 2) for each in (seen[0], seen[-1])],
        "cores": {role: round((after[role] - before[role]) / took, 2) for role in after},
        **{name: result[name] for name in ("failed", "unknown", "wrong", "p50_us", "p99_us", "max_us")},
    }


def on_loopback(options: argparse.Namespace) -> dict[str, Any]:
    flags = options.up_flags or ["--memory", "1GiB"]
    with local_cluster("--servers", 10, "--code", "8+1", "--shards", 1, "--keepers", 1, *flags) as folder:
        encrypt(folder)
        return measure({file.stem: int(file.read_text()) for file in (folder / "pids").iterdir()}, options)


def on_limited_links(options: argparse.Namespace) -> dict[str, Any]:
    isolate()
    with ByHand(servers=10, keepers=1, memory="1GiB", apart=True, code="8+1", shards=1) as cluster:
        os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
        for node in cluster.servers + cluster.keepers:
            shaper = f"root tbf rate {options.gbit[node in cluster.keepers]}gbit burst 1mb latency 50ms"
            for inside, device in (((), node), (cluster.inside[node], "eth0")):
                subprocess.run([*inside, "tc", "qdisc", "add", "dev", device, *shaper.split()], check=True)
        return measure(cluster.pids, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=330_000)
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--ttl-ms", type=int, default=0)
    parser.add_argument("--warmup", type=float, default=20)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--gbit", type=int, nargs=2, metavar=("SERVER", "KEEPER"))
    parser.add_argument("up_flags", nargs="*")
    options = parser.parse_args()
    result = on_limited_links(options) if options.gbit else on_loopback(options)
    print(json.dumps(result))
    leave(1 if result["wrong"] else 0)


if __name__ == "__main__":
    main()
