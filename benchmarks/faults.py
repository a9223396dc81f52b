#!/usr/bin/env python3
"""Faults and moves under load. By default the shards are as large and as busy as those of a fleet.

Memory servers take memory only as it is written. So ten that are declared large, with two shards, have a
fleet's extents, logs and indexes on one machine. That needs about 24 idle cores and 75 GB. Flags after --
replace those that go to `tessera up`. TESSERA names the program.

The script loads the keys, runs the main job over all of them, and causes one event in each run. All traffic
is encrypted. It prints a line of JSON for the load and one for each event, with the target for the longest
wait. The events are:

  home     The home is killed.
  silence  The home is frozen.
  return   The server that was last killed or frozen comes back.
  keeper   A keeper is killed.
  drain    The home is drained.
  clients  A twentieth of the clients are frozen until the run ends. The figures are those of the others.
  growth   Another client adds half as many keys again. That can make the index grow.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from fleet import OPS_PER_CLIENT, TESSERA, encrypt, local_cluster, pid_of, status, tessera

WARMUP_SECONDS = 2
SECONDS_BEFORE = 8  # With the warm-up.
TARGET_MS = {"home": 250, "silence": 1000, "return": 250, "keeper": 250, "drain": 250}


class Events:
    def __init__(self, folder: Path, keys: int) -> None:
        self.folder = folder
        self.keys = keys
        self.victim = ""
        self.frozen = False
        self.frozen_clients: list[int] = []

    def cause(self, event: str, bench_pid: int) -> float:
        """Returns the time of the event."""
        shard = status()["shards"][0]
        struck_at = time.time()
        if event in ("home", "silence"):
            nodes = (self.folder / "nodes").iterdir()
            self.victim = next(f.stem for f in nodes if json.loads(f.read_text())["address"] == shard["home"])
            self.frozen = event == "silence"
            os.kill(pid_of(self.folder, self.victim), signal.SIGSTOP if self.frozen else signal.SIGKILL)
        elif event == "return" and self.frozen:
            os.kill(pid_of(self.folder, self.victim), signal.SIGCONT)
        elif event == "return":
            tessera("start", self.victim, "--dir", self.folder)
        elif event == "keeper":
            os.kill(pid_of(self.folder, shard["keeper"].partition("#")[0]), signal.SIGKILL)
        elif event == "drain":
            tessera("drain", shard["home"])
        elif event == "clients":
            clients = Path(f"/proc/{bench_pid}/task/{bench_pid}/children").read_text().split()
            self.frozen_clients = list(map(int, clients[::20]))
            for pid in self.frozen_clients:
                os.kill(pid, signal.SIGSTOP)
        elif event == "growth":
            load = "--key-prefix more: --value-size 8 --clients 1 --rate 1 --seconds 0.1".split()
            tessera("bench", "--keys", self.keys // 2, *load)
        else:
            raise SystemExit(f"no event is called {event}")
        return struck_at


def print_timeline(folder: Path, struck_at: float) -> None:
    lines = [
        line.partition(" ") for log in folder.glob("logs/keeper-*") for line in log.read_text().splitlines()
    ]
    for stamp, _, text in sorted(lines):
        if (ms := (datetime.fromisoformat(stamp).timestamp() - struck_at) * 1000) >= 0:
            print(f"{ms:6.0f} ms  {text}", file=sys.stderr)


def run_through(event: str, events: Events, options: argparse.Namespace) -> dict[str, Any]:
    clients = max(1, round(options.rate / OPS_PER_CLIENT))
    flags = ["--keys", options.keys, "--rate", options.rate, "--clients", clients]
    command = [
        TESSERA,
        "bench",
        "--no-load",
        "--json",
        "--warmup",
        WARMUP_SECONDS,
        "--seconds",
        options.seconds,
        *flags,
    ]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as bench:
        time.sleep(SECONDS_BEFORE)
        struck_at = events.cause(event, bench.pid)
        time.sleep(1.5)
        while not (now := status())["whole"] or now["moving"]:
            time.sleep(0.5)
        whole_s = time.time() - struck_at
        if events.frozen_clients:
            time.sleep(max(0, struck_at + WARMUP_SECONDS + options.seconds - SECONDS_BEFORE - time.time()))
        while events.frozen_clients:
            os.kill(events.frozen_clients.pop(), signal.SIGCONT)
        result = json.loads(bench.communicate()[0])
    if options.timeline:
        print_timeline(events.folder, struck_at)
    # Clients that were frozen end their late operations in the last two seconds.
    series = result["series"][:-2] if event == "clients" else result["series"]
    p99_ms = [round(second["p99_us"] / 1000, 1) for second in series]
    at = struck_at - result["started_at"]
    normal_ms = statistics.median(p99_ms[: int(at)])
    later = p99_ms[round(at + 2) :]
    return {
        "event": event,
        "longest_ms": round(max(second["max_us"] for second in series[int(at) :]) / 1000),
        "longest_get_ms": round(max(second["gets"]["max_us"] for second in series[int(at) :]) / 1000),
        "target_ms": TARGET_MS.get(event),
        "wrong": result["wrong"],
        "failed": result["failed"],
        "unknown": result["unknown"],
        "refusals": result["busy"],
        "normal_p99_ms": round(normal_ms, 1),
        "worst_later_p99_ms": max(later),
        "slow_seconds": f"{sum(each > 3 * normal_ms for each in later)} of {len(later)}",
        "whole_s": round(whole_s, 1),
        "event_at_s": round(at, 1),
        "p99_ms": p99_ms,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--keys", type=int, default=32_000_000)
    parser.add_argument("--rate", type=int, default=547_000, help="operations a second")
    parser.add_argument("--seconds", type=int, default=60, help="of each run")
    parser.add_argument("--events", default="home,return,keeper", help="in order, with commas")
    parser.add_argument("--timeline", action="store_true", help="also print the keepers' logs of each event")
    parser.add_argument("up_flags", nargs="*", default="--memory 64GiB --shards 2".split())
    options = parser.parse_args()

    with local_cluster("--servers", 10, "--code", "8+1", "--keepers", 3, *options.up_flags) as folder:
        encrypt(folder)
        began = time.time()
        tessera("bench", "--keys", options.keys, "--clients", 64, "--rate", 10_000, "--seconds", 1)
        print(json.dumps({"event": "load", "seconds": round(time.time() - began)}), flush=True)
        events = Events(folder, options.keys)
        for event in options.events.split(","):
            print(json.dumps(run_through(event, events, options)), flush=True)


if __name__ == "__main__":
    main()
