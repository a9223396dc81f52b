#!/usr/bin/env python3
"""Runs the fleet's ticks on a new local cluster, and says for each second where the time went.

A role `runs` on so many cores, while so many of its threads wait for one. `stolen` is what a hypervisor took.
Flags after `--` go to `tessera up`. TESSERA_BIN names the folder of the programs.
"""

import argparse
import bisect
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

TESSERA = Path(os.environ.get("TESSERA_BIN", Path(__file__).parent.parent / "build/release/bin")) / "tessera"
OPS_OF_A_CLIENT = 19_440
Samples = list[tuple[float, Counter[str]]]


def sample(roles: dict[int, str]) -> Counter[str]:
    """Totals since the start, in seconds or MiB."""
    totals: Counter[str] = Counter()
    for pid, role in roles.items():
        try:
            for thread in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{thread}/schedstat", "rb", buffering=0) as file:
                    ran, waited, turns = map(int, file.read(100).split())
                totals[f"{role} run"] += ran
                totals[f"{role} wait"] += waited
                totals[f"{role} turns"] += turns
        except OSError:
            pass
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    totals["idle"], totals["stolen"] = ticks[3] * 10**7, ticks[7] * 10**7
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    totals["fresh"] = int(memory["thp_fault_alloc"]) * 2**21 + int(memory["pgfault"]) * 2**12
    return totals


def rate(samples: Samples, name: str, start: float, end: float) -> float:
    def total_at(when: float) -> float:
        after = min(max(bisect.bisect(samples, when, key=lambda s: s[0]), 1), len(samples) - 1)
        (t0, a), (t1, b) = samples[after - 1], samples[after]
        return a[name] + (b[name] - a[name]) * (when - t0) / (t1 - t0)

    return (total_at(end) - total_at(start)) / (end - start)


def run(folder: Path, options: argparse.Namespace) -> tuple[dict[str, Any], Samples]:
    config = ["--config", str(folder / "cluster.toml"), "--json"]
    status = json.loads(subprocess.check_output([TESSERA, "status", *config]))
    roles = {int(file.read_text()): "keepers" for file in folder.glob("pids/*.pid")}
    for file in folder.glob("pids/memd-*.pid"):
        pid = int(file.read_text())
        flags = Path(f"/proc/{pid}/cmdline").read_text()
        server = next(s for s in status["servers"] if s["address"] in flags)
        roles[pid] = "home" if server["homes"] else "standby" if server["standbys"] else "others"
    job = ["--clients", options.clients, "--rate", options.clients * OPS_OF_A_CLIENT]
    job += ["--warmup", options.warmup, "--seconds", options.seconds, *options.bench.split()]
    samples: Samples = []
    with open(folder / "result", "w") as result:
        bench = subprocess.Popen(
            [*options.wrap.split(), TESSERA, "bench", *config, *map(str, job)], stdout=result
        )
        while bench.poll() is None:
            clients = Path(f"/proc/{bench.pid}/task/{bench.pid}/children").read_text().split()
            samples.append((time.time(), sample(roles | dict.fromkeys(map(int, clients), "clients"))))
            time.sleep(0.25)
    return json.loads((folder / "result").read_text()), samples


def report(folder: Path, result: dict[str, Any], samples: Samples) -> None:
    start, seconds = result["started_at"], len(result["series"])

    def row(name: str, unit: float, digits: int) -> None:
        each = (rate(samples, name, start + i, start + i + 1) / unit for i in range(seconds))
        print(name, *(f"{value:.{digits}f}" for value in each))

    def whole(name: str) -> float:
        return rate(samples, name, start, start + seconds - 0.5)

    for log in folder.glob("logs/keeper-*.log"):
        for when, _, text in (line.split(" ", 2) for line in log.read_text().splitlines()[2:][-5:]):
            print(f"{datetime.fromisoformat(when).timestamp() - start:.1f} s: {text[:50]}")
    for name in ("p50", "p99"):
        print(name, *(f"{second['gets'][name + '_us'] / 1000:.1f}" for second in result["series"]))
    row("fresh", 2**20, 0)
    for name in ("stolen", "idle", "keepers run", "home run", "home wait", "clients wait"):
        row(name, 1e9, 0 if name in ("idle", "clients wait") else 1)
    for role in ("clients", "home", "standby", "others", "keepers"):
        ran, waited = whole(f"{role} run") / 1e9, whole(f"{role} wait") / 1e9
        print(f"{role} run {ran:.2f} wait {waited:.2f} turns {whole(f'{role} turns'):.0f}")
    print(
        f"{result['ops_per_second'] / 1e6:.2f} million, p99 {result['gets']['p99_us'] / 1000:.1f}",
        f"{result['writes']['p99_us'] / 1000:.1f}, longest {result['max_us'] / 1000:.0f},",
        f"messages a tick {result['per_op']['messages'] * OPS_OF_A_CLIENT / 20:.1f},",
        *(f"{name} {result[name]}" for name in ("busy", "wrong", "lost", "failed", "unknown")),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=200)
    parser.add_argument("--warmup", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--bench", default="", help="more flags for `tessera bench`")
    parser.add_argument("--wrap", default="", help="a command that starts the clients, such as taskset")
    parser.add_argument("up", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name) / "cluster"
        layout = ["--servers", "10", "--code", "8+1", "--memory", "4GiB", *options.up]
        subprocess.run([TESSERA, "up", "--dir", folder, *layout], check=True, stdout=subprocess.DEVNULL)
        try:
            report(folder, *run(folder, options))
        finally:
            subprocess.run([TESSERA, "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
