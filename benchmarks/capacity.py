#!/usr/bin/env python3
"""How much of its servers' memory a cluster fills with keys and values. It prints JSON for each size.

Each run starts a cluster, puts new keys until one is refused as full, kills the home of the first shard, and
reads every key. It exits with 1 if one is wrong. Flags after -- go to `tessera up`. TESSERA names the
program, and the Python package must be on the path.
"""

import argparse
import json
import os
import signal
import sys
import time

from fleet import local_cluster, status

import tessera

KEY_BYTES = 12


def batch_at(first: int, size: int) -> dict[bytes, bytes]:
    keys = (b"%0*d" % (KEY_BYTES, n) for n in range(first, first + min(1000, 400_000 // size + 1)))
    return {key: (key * (size // KEY_BYTES + 1))[:size] for key in keys}


def fill(client: tessera.Client, size: int) -> tuple[int, float]:
    """Returns the keys that were stored before the first refusal, and the longest wait of a batch."""
    keys, longest, began = 0, 0.0, time.monotonic()
    while True:
        batch = batch_at(keys, size)
        try:
            client.multi_put(batch)
        except tessera.Error as error:
            if error.status == tessera.Status.FULL:
                return keys, longest
            if error.status not in (tessera.Status.BUSY, tessera.Status.UNKNOWN):
                raise
            continue
        keys += len(batch)
        longest, began = max(longest, time.monotonic() - began), time.monotonic()


def count_wrong(client: tessera.Client, keys: int, size: int) -> int:
    wrong = first = 0
    while first < keys:
        batch = batch_at(first, size)
        wrong += sum(got != put for got, put in zip(client.multi_get(batch), batch.values()))
        first += len(batch)
    return wrong


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[8000], help="of the values, in bytes")
    parser.add_argument("up_flags", nargs="*", default="--servers 6 --code 4+1 --memory 256MiB".split())
    options = parser.parse_args()
    for size in options.sizes:
        with local_cluster(*options.up_flags) as folder, tessera.Client(timeout=30) as client:
            keys, longest = fill(client, size)
            time.sleep(5)
            full = status()
            for node in (json.loads(file.read_text()) for file in (folder / "nodes").glob("memd*.json")):
                if node["address"] == full["shards"][0]["home"]:
                    os.kill(node["pid"], signal.SIGKILL)
            memory = sum(server["region_bytes"] for server in full["servers"])
            figures = {
                "value_bytes": size,
                "keys": keys,
                "percent_of_memory": round(100 * keys * (KEY_BYTES + size) / memory, 1),
                "percent_by_status": round(100 * full["usable_bytes"] / memory, 1),
                "homes": len({shard["home"] for shard in full["shards"]}),
                "longest_wait_s": round(longest, 2),
                "wrong": count_wrong(client, keys, size),
            }
        print(json.dumps(figures), flush=True)
        if figures["wrong"]:
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
