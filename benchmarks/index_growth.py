#!/usr/bin/env python3
"""Grows one shard from nothing under mixed load, with encryption, while its home and its keeper are killed.

Loaders insert small keys as fast as the shard takes them, in batches of 512. A game makes 20,000 gets and
saves a second beside them. The home is killed at half of the keys, and the keeper at five eighths. The new
home is then drained and taken back, which gives its heir a second copy. A scan then checks every key, while
the index settles. The script prints one line of JSON, and the seconds go to standard error. Flags after -- go
to `tessera up`. TESSERA names the program.

156 million keys need about 30 GB and eight cores. For 20 million, pass `--keys 20000000 -- --memory 4GiB`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from fleet import TESSERA, encrypt, local_cluster, pid_of, status, tessera

SECONDS_OF_A_FAULT = 10  # Waits that end this soon after an event count as that fault's.
SECONDS_AT_REST = 15
EVENTS = {"home": 0.5, "keeper": 0.625, "drain": 0.7, "undo": 0.85}  # At these shares of the keys.


def victim_of(folder: Path, event: str) -> str:
    shard = status()["shards"][0]
    if event == "keeper":
        return str(shard["keeper"].partition("#")[0])
    return next(
        f.stem for f in (folder / "nodes").iterdir() if json.loads(f.read_text())["address"] == shard["home"]
    )


def cause_event(folder: Path, event: str) -> None:
    if event == "drain":
        tessera("drain", status()["shards"][0]["home"], "--no-wait")
    elif event == "undo":
        drained = next(server["address"] for server in status()["servers"] if server["draining"])
        tessera("drain", drained, "--undo", "--no-wait")
    else:
        os.kill(pid_of(folder, victim_of(folder, event)), signal.SIGKILL)


def keepers_peak_bytes(folder: Path) -> int:
    """Of those that are still running."""
    peaks = [0]
    for file in (folder / "pids").glob("keeper-*"):
        report = Path(f"/proc/{pid_of(folder, file.stem)}/status")
        lines = report.read_text().splitlines() if report.exists() else []
        peaks += [int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM")]
    return max(peaks)


def await_rest(keys: int) -> Any:
    """Until the index has kept its size for longer than a keeper waits before it shrinks one."""
    slots, since = 0, time.monotonic()
    while time.monotonic() < since + SECONDS_AT_REST + keys / 1e6:
        time.sleep(1)
        if (now := status())["index_slots"] != slots:
            slots, since = now["index_slots"], time.monotonic()
    return now


def run(folder: Path, keys: int, loaders: int, faults: bool) -> dict[str, Any]:
    program = Path(TESSERA).with_name("index_load")
    events = [(keys * share, event) for event, share in EVENTS.items() if faults]
    longest: dict[str, dict[str, float]] = {}
    cause, calm_at, peak, began = "none", 0.0, 0, time.monotonic()
    loaded = None
    with subprocess.Popen([program, str(keys), str(loaders)], stdout=subprocess.PIPE, text=True) as load:
        for line in load.stdout or []:
            second = json.loads(line)
            waits = longest.setdefault(cause if time.monotonic() < calm_at else "none", {})
            for kind in ("insert_ms", "tick_ms"):
                waits[kind] = max(waits.get(kind, 0), second[kind])
            peak = max(peak, keepers_peak_bytes(folder))
            print(json.dumps({**second, "keeper_mb": peak // 10**6}), time.strftime("%T"), file=sys.stderr)
            if second["keys"] == keys and loaded is None:
                loaded, seconds = status(), time.monotonic() - began
            if events and second["keys"] >= events[0][0]:
                cause, calm_at = events.pop(0)[1], time.monotonic() + SECONDS_OF_A_FAULT
                cause_event(folder, cause)
    if load.returncode != 0 or loaded is None:
        sys.exit("the load has failed")
    rested = await_rest(keys)
    logs = [line for log in (folder / "logs").glob("keeper*") for line in log.read_text().splitlines()]
    print(*(line for line in logs if " epoch " in line or "error" in line.lower()), sep="\n", file=sys.stderr)
    pauses = sorted(
        int(line.partition("paused for ")[2].split()[0]) for line in logs if "index resized" in line
    )
    return {
        "keys": rested["keys"],
        "load_seconds": round(seconds),
        "failed": second["failed"],
        "wrong": second["wrong"],
        "longest_waits_by_fault": longest,
        "rehashes": len(pauses),
        "median_and_longest_pause_ms": [pauses[len(pauses) // 2], pauses[-1]] if pauses else [],
        "keeper_peak_bytes": max(peak, keepers_peak_bytes(folder)),
        **{f"{name}_after_load": loaded[name] for name in ("used_bytes", "index_slots")},
        **{f"{name}_at_rest": rested[name] for name in ("used_bytes", "index_slots")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--keys", type=int, default=156_000_000)
    parser.add_argument("--loaders", type=int, default=3)
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("up_flags", nargs="*")
    options = parser.parse_args()
    usual = {"--servers": 7, "--shards": 1, "--memory": "16GiB"}
    flags = [word for flag in usual.items() if flag[0] not in options.up_flags for word in flag]
    with local_cluster(*flags, *options.up_flags) as folder:
        encrypt(folder)
        result = run(folder, options.keys, options.loaders, not options.no_faults)
    print(json.dumps(result))
    sys.exit(result["failed"] + result["wrong"] != 0)


if __name__ == "__main__":
    main()
