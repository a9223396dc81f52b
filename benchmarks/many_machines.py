#!/usr/bin/env python3
"""Measures a cluster whose servers, keepers and clients have machines of their own.

Run `watch` on every machine, with its output in FOLDER/MACHINE/ROLE.use. Then run
`tessera bench --json --series` on all client machines at once, each with a key prefix of its own, and with
its output in FOLDER/MACHINE/RUN.json. `report` prints a line of JSON for each RUN. The machines' use is that
of the seconds in which all clients were timed, so their clocks must agree to well within a second.
`phase` is for a fixed amount of work that all began at one time, such as a load. It says when the machines
finished, and what they did until nine tenths had.
"""

import argparse
import contextlib
import json
import math
import socket
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CPU_STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "steal")


def ticks_of_tessera() -> dict[str, int]:
    ticks = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):  # It has just ended.
            name, _, rest = path.read_text().rpartition(")")
            if "(tessera" in name:
                ticks[path.parent.name] = sum(map(int, rest.split()[11:13]))
    return ticks


def queued_bytes(address: str) -> Json:
    """What this address's connections have yet to deliver, and what has arrived but has not been read."""
    local = socket.inet_aton(address)[::-1].hex().upper()
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    queues = [[int(part, 16) for part in row[4].split(":")] for row in rows if row[1].startswith(local)]
    return {"unsent": sum(queue[0] for queue in queues), "unread": sum(queue[1] for queue in queues)}


def watch(device: str, address: str) -> None:
    """Prints this machine's counts of CPU time and of bytes, and its queues, once a second."""
    counts = Path("/sys/class/net") / device / "statistics"
    before, tessera = ticks_of_tessera(), 0
    while True:
        words = Path("/proc/stat").read_text().split()
        after = ticks_of_tessera()
        tessera += sum(ticks - before.get(pid, 0) for pid, ticks in after.items())
        before = after
        sample = {
            "at": round(time.time(), 3),
            **dict(zip(CPU_STATES, map(int, words[1:9]), strict=True)),
            "tessera": tessera,
            "sent": int((counts / "tx_bytes").read_text()),
            "received": int((counts / "rx_bytes").read_text()),
            "runnable": int(words[words.index("procs_running") + 1]) - 1,
            **queued_bytes(address),
        }
        print(json.dumps(sample), flush=True)
        time.sleep(1)


def use_between(path: Path, start: float, end: float) -> Json | None:
    lines = path.read_text().splitlines(keepends=True)
    samples = [json.loads(line) for line in lines if line.endswith("\n")]
    inside = [sample for sample in samples if start <= sample["at"] <= end]
    if len(inside) < 2:
        return None
    change = {name: inside[-1][name] - inside[0][name] for name in inside[0]}
    mean = {name: statistics.mean(sample[name] for sample in inside) for name in inside[0]}
    percent = 100 / sum(change[state] for state in CPU_STATES)
    return {
        "tessera_percent": change["tessera"] * percent,
        **{f"{state}_percent": change[state] * percent for state in ("idle", "disk", "steal")},
        "runnable": mean["runnable"],
        "gbit_out": change["sent"] * 8e-9 / change["at"],
        "gbit_in": change["received"] * 8e-9 / change["at"],
        # By Little's law, a queue's mean length over its rate is the mean wait in it.
        "unsent_ms": 1000 * mean["unsent"] * change["at"] / max(change["sent"], 1),
        "unread_ms": 1000 * mean["unread"] * change["at"] / max(change["received"], 1),
    }


def use_by_role(folder: Path, start: float, end: float) -> Json:
    uses = defaultdict(list)
    for path in sorted(folder.glob("*/*.use")):
        if use := use_between(path, start, end):
            uses[path.stem].append(use)
    return {
        role: {name: median_and_most([use[name] for use in machines]) for name in machines[0]}
        for role, machines in uses.items()
    }


def median_and_most(values: list[float]) -> list[float]:
    return [round(statistics.median(values), 2), round(max(values), 2)]


def describe(folder: Path, run: str, with_series: bool) -> Json:
    texts = [path.read_text() for path in folder.glob(f"*/{run}.json")]
    results = [json.loads(text) for text in texts if text]
    row: Json = {"run": run, "machines": len(results), "without_result": len(texts) - len(results)}
    if not results:
        return row
    start = max(result["started_at"] for result in results)
    end = min(result["ended_at"] for result in results)
    length = max(math.floor(end - start), 0)
    seconds = list(
        zip(*(r["series"][round(start - r["started_at"]) :][:length] for r in results), strict=False)
    )
    row["seconds_in_common"] = len(seconds)
    row["millions_a_second"] = round(sum(result["ops_per_second"] for result in results) / 1e6, 3)
    for name in ("wrong", "lost", "failed", "unknown", "busy"):
        row[name] = sum(result[name] for result in results)
    # Each pair is the median machine's figure and the highest.
    row["p50_ms"] = median_and_most([result["p50_us"] / 1000 for result in results])
    row["get_p99_ms"] = median_and_most([result["gets"]["p99_us"] / 1000 for result in results])
    row["write_p99_ms"] = median_and_most([result["writes"]["p99_us"] / 1000 for result in results])
    row["longest_ms"] = round(max(result["max_us"] for result in results) / 1000)
    row["messages_per_1000"] = median_and_most([result["per_op"]["messages"] * 1000 for result in results])
    row |= use_by_role(folder, start, end)
    if with_series:
        row["p99_ms_each_second"] = [median_and_most([s["p99_us"] // 1000 for s in each]) for each in seconds]
    return row


def describe_phase(folder: Path, run: str, start: float, field: str) -> Json:
    ends = sorted((json.loads(path.read_text())[field], path.parent) for path in folder.glob(f"*/{run}.json"))
    half, most, last = (ends[math.ceil(share * len(ends)) - 1][0] for share in (0.5, 0.9, 1))
    row: Json = {"run": run, "half_most_last_s": [round(end - start, 1) for end in (half, most, last)]}
    row |= use_by_role(folder, start, most)
    for end, machine in ends[-3:]:
        use = use_between(next(machine.glob("*.use")), start, end) or {}
        row[machine.name] = {name: round(value, 2) for name, value in use.items()}
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    watcher = commands.add_parser("watch")
    watcher.add_argument("device", help="the network device")
    watcher.add_argument("address", help="its IPv4 address")
    report = commands.add_parser("report")
    report.add_argument("folder", type=Path)
    report.add_argument("runs", nargs="*")
    report.add_argument("--series", action="store_true", help="add the p99 of each second")
    phase = commands.add_parser("phase")
    phase.add_argument("folder", type=Path)
    phase.add_argument("run")
    phase.add_argument("start", type=float, help="when the work began, in Unix seconds")
    phase.add_argument("--load", action="store_true", help="time the run's load, and not its job")
    options = parser.parse_args()
    if options.command == "watch":
        watch(options.device, options.address)
    elif options.command == "phase":
        field = "started_at" if options.load else "ended_at"
        print(json.dumps(describe_phase(options.folder, options.run, options.start, field)))
    else:
        for run in options.runs or sorted({path.stem for path in options.folder.glob("*/*.json")}):
            print(json.dumps(describe(options.folder, run, options.series)))


if __name__ == "__main__":
    main()
