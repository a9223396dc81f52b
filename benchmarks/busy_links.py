#!/usr/bin/env python3
"""A home fails where the network is the limit. It needs eight idle cores, tc and nft.

The servers and the keepers each have a limited link, under the main job. For each few seconds the script
prints the Mbit/s on every link, by whom they are exchanged with. It ends with a line of JSON, which compares
layouts by memory, messages, latency and the speed of the rebuild. TESSERA_BIN names the programs' folder.
"""

import argparse
import json
import re
import statistics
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

    def print_table(self, title: str) -> list[int]:
        """Returns the mean and the most Mbit/s that the servers sent."""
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
        sent = [sum(n for ends, n in flows.items() if ends[0] == node) for node in self.cluster.servers]
        return [round(n * 8e-6 / seconds) for n in (statistics.mean(sent), max(sent))]


def describe(cluster: Narrow, status: Any) -> str:
    homes = Counter(cluster.node_at(shard["home"]) for shard in status["shards"] if shard.get("home"))
    return (
        f"  {'homes':12}"
        + "".join(f"{homes[node]:9}" for node in cluster.servers)
        + f"\n  in logs {status['log_bytes'] >> 20} MiB, to move {status['to_move_bytes'] >> 20} MiB"
    )


def watch_rebuild(cluster: Narrow, meter: Meter, seconds: int) -> dict[str, Any]:
    """Call it at the fault. Cleaning also does away with lost blocks, and counts as rebuilding here."""
    began = time.time()
    sent, left, status_s = [], [], []
    # A status reads every segment table, which shows in the p99 of its second.
    for end in (3, 15, *range(35, seconds, 40), seconds):
        time.sleep(max(began + end - time.time(), 0))
        sent.append(meter.print_table(f"until {end} s"))
        asked = time.time()
        status = cluster.status()
        status_s.append(round(time.time() - asked, 2))
        left.append(round(status["to_move_bytes"] / 1e6))
        print(describe(cluster, status), flush=True)
    ends = re.findall(r"has all its blocks again, after (\d+) s; (\d+) MiB", logs_of(cluster))
    return {
        "sent_mbit_after": sent,
        "mb_to_move": left,
        "whole": status["whole"],
        "shards_took_s": sorted(int(took) for took, _ in ends),
        "rebuilt_mib": sum(int(mib) for _, mib in ends),
        "status_s": status_s,
    }


def logs_of(cluster: Narrow) -> str:
    return "".join((cluster.dir / f"{keeper}.log").read_text() for keeper in cluster.keepers)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=("kill", "silence", "none"), default="kill")
    parser.add_argument("--servers", type=int, default=10, help="of all groups; each is a home")
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--code", default="8+1")
    parser.add_argument("--shards", type=int, default=10)
    parser.add_argument("--memory", default="2GiB", help="of each server")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=100_000, help="operations a second")
    parser.add_argument("--clients", type=int, help="by default each has the main job's rate")
    parser.add_argument("--places", type=int, help="makes the keys placed ones")
    parser.add_argument("--mbit", type=int, default=250, help="of each server's link")
    parser.add_argument("--keeper-mbit", type=int, default=250)
    parser.add_argument(
        "--queue-ms", type=int, help="added to the keepers' round trips once they have connected"
    )
    parser.add_argument("--keepers", type=int, default=2)
    parser.add_argument("--warmup", type=int, default=30)
    parser.add_argument("--before", type=int, default=15, help="seconds before the fault")
    parser.add_argument("--after", type=int, default=55)
    parser.add_argument("--tune", default="", help="flags of `tessera tune`, as in --tune='--link-mbit 250'")
    options = parser.parse_args()
    isolate()
    shape = {
        name: vars(options)[name] for name in ("keepers", "shards", "servers", "groups", "code", "memory")
    }
    job = {name: vars(options)[name] for name in ("clients", "places") if vars(options)[name]}
    figures: dict[str, Any] = {}
    with Narrow(options.keys, homes=options.servers // options.groups, **shape) as cluster:
        cluster.load_and_limit(options.mbit, options.keeper_mbit, **job)
        for keeper in cluster.keepers if options.queue_ms else ():
            cluster.lengthen(keeper, options.queue_ms)
        cluster.run("tune", *options.tune.split()).check_returncode()
        victim = cluster.node_at(cluster.home())

        def story() -> float:
            meter = Meter(cluster)
            time.sleep(options.before)
            figures["sent_mbit_before"] = meter.print_table("before")
            status = cluster.status()
            print(describe(cluster, status))
            figures["used_over_live"] = round(status["used_bytes"] / status["live_bytes"], 2)
            fault_at = time.time()
            {"kill": cluster.kill, "silence": cluster.silence, "none": str}[options.fault](victim)
            figures.update(watch_rebuild(cluster, meter, options.after))
            return fault_at

        seconds = options.before + options.after
        figures |= cluster.run_job(options.rate, options.warmup, seconds, story, **job)
        pauses = re.findall(r"failover to .* lost (?:the|a) (\w+),.* paused for (.*)", logs_of(cluster))
        figures["pauses"] = sorted(map(": ".join, pauses))
        figures["keepers_benched"] = logs_of(cluster).count("leaves its shards")
    print(json.dumps(figures))
    return 1 if figures["failed"] else 0


if __name__ == "__main__":
    leave(main())
