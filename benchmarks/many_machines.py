#!/usr/bin/env python3
"""Measures a cluster whose servers, keepers and clients have machines of their own.

Run `watch` on every machine, with its output in FOLDER/MACHINE/ROLE.use. Then run
`tessera bench --json --series` on all client machines at once, each with a key prefix of its own, and with
its output in FOLDER/MACHINE/RUN.json. `report` prints a line of JSON for each RUN. The machines' use is that
of the seconds in which all clients were timed, so their clocks must agree to well within a second.
"""

import argparse
import json
import math
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def watch(device: str) -> None:
    """Prints this machine's counts of CPU time and of bytes once a second."""
    counts = Path("/sys/class/net") / device / "statistics"
    while True:
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        sample = {
            "at": time.time(),
            "ticks": sum(ticks),
            "idle": ticks[3] + ticks[4],
            "sent": int((counts / "tx_bytes").read_text()),
            "received": int((counts / "rx_bytes").read_text()),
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
    return {
        "cpu_percent": 100 * (1 - change["idle"] / change["ticks"]),
        "gbit_out": change["sent"] * 8e-9 / change["at"],
        "gbit_in": change["received"] * 8e-9 / change["at"],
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
    uses = defaultdict(list)
    for path in sorted(folder.glob("*/*.use")):
        if use := use_between(path, start, end):
            uses[path.stem].append(use)
    for role, machines in uses.items():
        row[role] = {name: median_and_most([use[name] for use in machines]) for name in machines[0]}
    if with_series:
        row["p99_ms_each_second"] = [median_and_most([s["p99_us"] // 1000 for s in each]) for each in seconds]
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("watch").add_argument("device", help="the network device")
    report = commands.add_parser("report")
    report.add_argument("folder", type=Path)
    report.add_argument("runs", nargs="*")
    report.add_argument("--series", action="store_true", help="add the p99 of each second")
    options = parser.parse_args()
    if options.command == "watch":
        watch(options.device)
    for run in options.runs or sorted({path.stem for path in options.folder.glob("*/*.json")}):
        print(json.dumps(describe(options.folder, run, options.series)))


if __name__ == "__main__":
    main()
