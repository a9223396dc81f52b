#!/usr/bin/env python3
"""A home fails where the network is the limit. It needs eight idle cores, tc and nft.

Ten servers and the keepers each have a limited link, under the main job. For each few seconds the script
prints the Mbit/s on every link, by whom they are exchanged with. It ends with a line of JSON. TESSERA_BIN
names the folder of the programs.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "tests/repros"))

from lib.harness import isolate, leave  # noqa: E402
from lib.narrow import Narrow  # noqa: E402

Flows = Counter[tuple[str, str]]  # By sender and receiver.

COUNTERS = """
table ip bytes {
  set flows { type ipv4_addr . ipv4_addr; flags dynamic; counter; }
  chain in { type filter hook input priority 0; add @flows { ip saddr . ip daddr }; }
  chain out { type filter hook postrouting priority 0; add @flows { ip saddr . ip daddr }; }
}
"""


class Meter:
    """Counts the bytes that pass the script's own namespace, which has the clients and routes the rest."""

    def __init__(self, cluster: Narrow) -> None:
        subprocess.run(["nft", "-f", "-"], input=COUNTERS, text=True, check=True)
        self.cluster = cluster
        self.before, self.at = self.read(), time.time()

    def read(self) -> Flows:
        listing = json.loads(subprocess.check_output(["nft", "-j", "list", "set", "ip", "bytes", "flows"]))
        names = {address: node for node, address in self.cluster.ips.items()}
        flows: Flows = Counter()
        for entry in listing["nftables"][1]["set"].get("elem", []):
            sender, receiver = (names.get(address, "client") for address in entry["elem"]["val"]["concat"])
            flows[sender, receiver] += entry["elem"]["counter"]["bytes"]
        return flows

    def print_table(self, title: str) -> None:
        after, now = self.read(), time.time()
        flows, seconds = after - self.before, now - self.at
        self.before, self.at = after, now
        nodes = self.cluster.servers + self.cluster.keepers
        print(f"{title:14}" + "".join(f"{node:>9}" for node in nodes))
        for way, own in (("to", 0), ("from", 1)):
            for role in ("client", "keeper", "memd"):
                sums = (
                    sum(n for ends, n in flows.items() if ends[own] == node and role in ends[1 - own])
                    for node in nodes
                )
                print(f"  {way + ' ' + role:12}" + "".join(f"{n * 8e-6 / seconds:9.0f}" for n in sums))


def describe(cluster: Narrow, status: Any) -> str:
    homes = Counter(cluster.node_at(shard["home"]) for shard in status["shards"] if shard.get("home"))
    return (
        f"  {'homes':12}"
        + "".join(f"{homes[node]:9}" for node in cluster.servers)
        + f"\n  in logs {status['log_bytes'] >> 20} MiB, to move {status['to_move_bytes'] >> 20} MiB"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=("kill", "silence", "none"), default="kill")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=100_000, help="operations a second")
    parser.add_argument("--mbit", type=int, default=250, help="of each server's link")
    parser.add_argument("--keeper-mbit", type=int, default=250)
    parser.add_argument("--keepers", type=int, default=2)
    parser.add_argument("--warmup", type=int, default=30)
    parser.add_argument("--before", type=int, default=15, help="seconds before the fault")
    parser.add_argument("--after", type=int, default=55)
    parser.add_argument(
        "--rebuild-mib-per-s", type=int, default=0, help="shows what is not the rebuild's doing"
    )
    options = parser.parse_args()
    isolate()
    with Narrow(options.keys, options.keepers) as cluster:
        cluster.load_and_limit(options.mbit, options.keeper_mbit)
        cluster.run("tune", rebuild_mib_per_s=options.rebuild_mib_per_s).check_returncode()
        victim = cluster.node_at(cluster.home())

        def story() -> float:
            meter = Meter(cluster)
            time.sleep(options.before)
            meter.print_table("before")
            print(describe(cluster, cluster.status()))
            fault_at = time.time()
            {"kill": cluster.kill, "silence": cluster.silence, "none": str}[options.fault](victim)
            for end in (5, *range(10, options.after + 1, 15)):
                time.sleep(max(fault_at + end - time.time(), 0))
                meter.print_table(f"until {end} s")
                print(describe(cluster, cluster.status()), flush=True)
            return fault_at

        figures = cluster.run_job(options.rate, options.warmup, options.before + options.after, story)
        logs = "".join((cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)
        figures["keepers_benched"] = logs.count("leaves its shards")
    print(json.dumps(figures))
    return 1 if figures["failed"] else 0


if __name__ == "__main__":
    leave(main())
