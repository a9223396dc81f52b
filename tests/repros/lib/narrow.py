"""Groups of ten whose servers and keepers each have a link of limited rate, as in a real fleet. Clients have
no limit. No path is loopback, so all traffic is encrypted. Call isolate() first.
"""

import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lib.byhand import ByHand, ip
from lib.harness import until

OPS_PER_CLIENT = 4844  # In a second of the main job.


class Narrow(ByHand):
    def __init__(
        self, keys: int, keepers: int = 2, shards: int = 10, round_trip_ms: int = 0, **others: Any
    ) -> None:
        usual = {"servers": 10 * others.get("groups", 1), "memory": "2GiB", "homes": shards, "code": "8+1"}
        super().__init__(keepers=keepers, apart=True, shards=shards, **usual | others)
        self.keys, self.round_trip_ms = keys, round_trip_ms

    def plug(self, node: str) -> None:
        super().plug(node)
        if self.round_trip_ms and node in self.servers:
            self.lengthen(node, self.round_trip_ms)

    def load_and_limit(self, mbit: int, keeper_mbit: int, **job: Any) -> None:
        self.bench(**{"keys": self.keys, "clients": len(self.servers) // 5, "rate": 1000, "seconds": 1} | job)
        until(lambda: self.status()["live_bytes"] > 1200 * self.keys, 60, "the load is folded")
        for node in self.servers + self.keepers:
            rate = mbit if node in self.servers else keeper_mbit
            self.shape(node, f"tbf rate {rate}mbit burst {max(128, rate // 8)}kb latency 50ms")

    def shape(self, node: str, discipline: str) -> None:
        for inside, device in (((), node), (self.inside[node], "eth0")):
            command = [*inside, "tc", "qdisc", "replace", "dev", device, "root", *discipline.split()]
            subprocess.run(command, check=True)

    def lengthen(self, node: str, round_trip_ms: int) -> None:
        near, far, bridge = f"near-{node}", f"far-{node}", f"br-{node}"
        router = self.ips[node].rpartition(".")[0] + ".1/24"
        ip(*(f"tuntap add {tap} mode tap" for tap in (near, far)), f"link add {bridge} type bridge")
        self.spawn(sys.executable, Path(__file__).with_name("delay_line.py"), near, far, round_trip_ms / 2)
        ip(*(f"link set {device} txqueuelen 10000 up" for device in (near, far, bridge)))
        show = ["ip", "link", "show", far]
        until(lambda: b"LOWER_UP" in subprocess.check_output(show), 20, "the delay line is open")
        ip(
            f"addr del {router} dev {node}",
            f"addr add {router} dev {far}",
            *(f"link set {device} master {bridge}" for device in (node, near)),
        )
        ip("neigh flush all", inside=self.inside[node])

    def silence(self, node: str) -> None:
        self.shape(node, "pfifo limit 0")

    def seconds_of_cpu(self, nodes: list[str]) -> float:
        stats = (Path(f"/proc/{self.pids[n]}/stat").read_text().rpartition(")")[2].split() for n in nodes)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def run_job(
        self, rate: int, warmup: int, seconds: int, story: Callable[[], float], **others: Any
    ) -> dict[str, Any]:
        """Runs the main job. `story` runs after the warm-up, and returns the time of its fault."""
        job = {"keys": self.keys, "clients": max(rate // OPS_PER_CLIENT, 1), "rate": rate} | others
        load = self.start_bench(**job, no_load=True, warmup=warmup, seconds=seconds, series=True)
        time.sleep(warmup)
        fault_at = story()
        result = self.finish(load)
        fault = int(fault_at - result["started_at"])
        p99 = [round(second["p99_us"] / 1000, 1) for second in result["series"]]
        normal, later = statistics.median(p99[: fault - 1]), p99[fault + 11 :]
        return {
            "p99_ms": p99,
            "fault_second": fault,
            "normal_ms": normal,
            "later_ms": statistics.median(later),
            "slow_seconds": sum(ms > 3 * normal for ms in later),
            "later_seconds": len(later),
            "longest_ms": round(result["max_us"] / 1000),
            "failed": result["failed"],
            "messages_per_1000": round(1000 * result["per_op"]["messages"], 1),
        }
