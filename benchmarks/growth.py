#!/usr/bin/env python3
"""Grows one group of ten into four, with four times the shards, under the main job and with encryption.

It adds the three groups, and then splits the shards. The script prints one line of JSON, and the keepers'
pauses go to standard error. Flags after -- go to `tessera up`. TESSERA names the program.

20 million keys need about 70 GB, since a server keeps the pages that it has used. For a tenth, pass
`--keys 2000000 --seconds 120 -- --memory 2GiB`.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from fleet import OPS_PER_CLIENT, TESSERA, encrypt, local_cluster, status, tessera
from index_growth import keepers_peak_bytes

GROUP = 10


def grow(folder: Path) -> dict[str, float]:
    began = time.monotonic()
    for group in (1, 2, 3):
        nodes = (f"memd-{group * GROUP + number}" for number in range(GROUP))
        addresses = [tessera("start", node, "--dir", folder).strip() for node in nodes]
        tessera("add-server", *addresses, "--group", group)
    added = time.monotonic()
    tessera("split", 4 * len(status()["shards"]))
    return {"adding_seconds": round(added - began), "splitting_seconds": round(time.monotonic() - added)}


def run(folder: Path, keys: int, clients: int, seconds: int) -> dict[str, Any]:
    job = ["bench", "--json", "--keys", keys]
    tessera(*job, "--clients", 8, "--rate", 1000, "--seconds", 0.05)
    job += ["--no-load", "--clients", clients, "--rate", clients * OPS_PER_CLIENT, "--seconds", seconds]
    with subprocess.Popen([TESSERA, *map(str, job), "--warmup", "3"], stdout=subprocess.PIPE) as bench:
        time.sleep(10)
        began = time.time()
        figures = grow(folder)
        ended = time.time()
        result = json.loads(bench.communicate()[0])
    logs = [line for log in (folder / "logs").glob("keeper*") for line in log.read_text().splitlines()]
    print(*sorted(line for line in logs if " epoch " in line or "rror" in line), sep="\n", file=sys.stderr)
    if ended > result["ended_at"]:
        sys.exit(f"the load ended {ended - result['ended_at']:.0f} s too soon; raise --seconds")
    waits = [round(second["max_us"] / 1000) for second in result["series"]]
    first = int(began - result["started_at"])
    last_move = first + int(figures["adding_seconds"])
    after = status()
    return {
        "keys": after["keys"],
        "shards": len(after["shards"]),
        **figures,
        **{name: result[name] for name in ("ops_per_second", "failed", "unknown", "wrong", "busy")},
        "longest_ms_before": max(waits[:first]),
        "longest_ms_while_adding": max(waits[first:last_move]),
        "longest_ms_while_splitting": max(waits[last_move:]),
        "keeper_peak_bytes": keepers_peak_bytes(folder),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--keys", type=int, default=20_000_000)
    parser.add_argument("--clients", type=int, default=256, help="each makes 4,844 requests a second")
    parser.add_argument("--seconds", type=int, default=600, help="of load, which must outlast the growth")
    parser.add_argument("up_flags", nargs="*")
    options = parser.parse_args()
    usual = {"--servers": GROUP, "--code": "8+1", "--memory": "8GiB"}
    flags = [word for flag in usual.items() if flag[0] not in options.up_flags for word in flag]
    with local_cluster(*flags, *options.up_flags) as folder:
        encrypt(folder)
        result = run(folder, options.keys, options.clients, options.seconds)
    print(json.dumps(result))
    sys.exit(result["failed"] + result["unknown"] + result["wrong"] != 0 or result["keys"] != options.keys)


if __name__ == "__main__":
    main()
