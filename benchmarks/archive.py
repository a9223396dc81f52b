#!/usr/bin/env python3
"""Runs the main job with nothing archived and with every key, in turns, beside a client that syncs."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tessera

PROGRAM = Path(os.environ.get("TESSERA_BIN", "build/release/bin")).resolve() / "tessera"


def cpu_seconds(folder: Path) -> dict[str, float]:
    seconds: dict[str, float] = {}
    for file in (folder / "pids").iterdir():
        fields = Path(f"/proc/{int(file.read_text())}/stat").read_text().rpartition(")")[2].split()
        role = file.stem.partition("-")[0]
        seconds[role] = seconds.get(role, 0) + (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return {**seconds, "clients": os.times().children_user + os.times().children_system}


def run(folder: Path, archives: bool) -> None:
    config = str(folder / "cluster.toml")
    before = cpu_seconds(folder)
    waits: list[float] = []
    load = [str(PROGRAM), "bench", "--config", config, "--keys", "300000", "--seconds", "8", "--json"]
    with subprocess.Popen(load, stdout=subprocess.PIPE) as bench, tessera.Client(config) as client:
        while bench.poll() is None:
            began = time.monotonic()
            client.put(f"purchase:{len(waits)}", "sword")
            if archives:
                client.sync(f"purchase:{len(waits)}")
            waits.append(1000 * (time.monotonic() - began))
            time.sleep(0.015)
        result = json.loads(bench.communicate()[0])
    used = {role: round(seconds - before[role], 1) for role, seconds in sorted(cpu_seconds(folder).items())}
    waits.sort()
    print(
        f"{'every key' if archives else 'nothing'} archived: {sum(used.values()):.1f} CPU-seconds {used}; "
        f"{result['ops']} requests, {result['wrong']} wrong; "
        f"a purchase takes {waits[len(waits) // 2]:.0f} ms, "
        f"with a p99 of {waits[len(waits) * 99 // 100]:.0f}",
        flush=True,
    )


for turn in range(2 * int(sys.argv[1]) if len(sys.argv) > 1 else 6):
    with tempfile.TemporaryDirectory() as name:
        shape = ["--servers", "8", "--code", "6+1", "--memory", "512MiB", *(["--archive"] * (turn % 2))]
        subprocess.run([PROGRAM, "up", "--dir", name, *shape], check=True, stdout=subprocess.DEVNULL)
        try:
            run(Path(name), turn % 2 == 1)
        finally:
            subprocess.run([PROGRAM, "down", "--dir", name], check=True, stdout=subprocess.DEVNULL)
