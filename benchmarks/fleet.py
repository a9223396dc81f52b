#!/usr/bin/env python3
"""Many servers and clients on one machine. It prints a line of JSON for each run.

Each run starts a cluster in groups of ten at 8+1, starts all of its clients at once, and runs the main job
at the given rate. Flags after -- go to `tessera up`. TESSERA names the program.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TESSERA = os.environ.get("TESSERA", str(Path(__file__).parent.parent / "build/release/bin/tessera"))
OPS_PER_CLIENT = 4844  # In a second of the main job.
WARMUP_SECONDS = 10
SECONDS = 10


def tessera(*args: object) -> str:
    return subprocess.run([TESSERA, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout


def status() -> Any:
    return json.loads(tessera("status", "--json"))


@contextlib.contextmanager
def local_cluster(*up_flags: object) -> Iterator[Path]:
    """Runs a cluster that later commands use, and yields its folder."""
    with tempfile.TemporaryDirectory() as folder:
        tessera("up", "--dir", folder, *up_flags)
        os.environ["TESSERA_CONFIG"] = f"{folder}/cluster.toml"
        try:
            yield Path(folder)
        finally:
            tessera("down", "--dir", folder)


def pid_of(folder: Path, node: str) -> int:
    return int((folder / "pids" / f"{node}.pid").read_text())


def encrypt(folder: Path) -> None:
    config = folder / "cluster.toml"
    config.write_text('encryption = "always"\n' + config.read_text())
    for file in list((folder / "pids").glob("keeper-*")):
        os.kill(pid_of(folder, file.stem), signal.SIGKILL)
        time.sleep(1)
        tessera("start", file.stem, "--dir", folder)
    tessera("wait")


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def footprint(pid: int) -> tuple[int, int]:
    """Resident bytes, without the record that the generator's processes share, and open sockets."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    resident = sum(int(line.split()[1]) * 1024 for line in lines if line.startswith(("RssAnon", "RssFile")))
    return resident, sum(os.readlink(fd).startswith("socket:") for fd in Path(f"/proc/{pid}/fd").iterdir())


def kill_a_home_in_every_group(folder: Path, pids: dict[str, int]) -> float | None:
    """Returns the seconds until the cluster is whole."""
    nodes = {json.loads(file.read_text())["address"]: file.stem for file in (folder / "nodes").iterdir()}
    victims = {
        server["group"]: nodes[server["address"]] for server in status()["servers"] if server["homes"] > 0
    }
    for node in victims.values():
        os.kill(pids[node], signal.SIGKILL)
    killed_at = time.time()
    while time.time() < killed_at + 120:
        time.sleep(0.2)
        if status()["whole"]:
            return round(time.time() - killed_at, 1)
    return None


def measure(folder: Path, options: argparse.Namespace, clients: int) -> dict[str, Any]:
    pids = {file.stem: int(file.read_text()) for file in (folder / "pids").iterdir()}
    if options.connect_timeout_ms:
        with open(folder / "cluster.toml", "a") as config:
            config.write(f"\n[client]\nconnect_timeout_ms = {options.connect_timeout_ms}\n")
    job = ["bench", "--json", "--keys", options.keys, "--rate", options.rate]
    tessera(*job, "--clients", 8, "--seconds", 0.05)
    time.sleep(4)  # The load is folded, so what the log holds from here on is the job's.
    job += ["--no-load", "--clients", clients, "--warmup", 0, "--seconds", WARMUP_SECONDS + 2 * SECONDS]
    with subprocess.Popen([TESSERA, *map(str, job)], stdout=subprocess.PIPE, text=True) as bench:
        time.sleep(WARMUP_SECONDS)
        children = list(map(int, Path(f"/proc/{bench.pid}/task/{bench.pid}/children").read_text().split()))
        roles = {
            role: [pid for node, pid in pids.items() if node.startswith(role)]
            for role in ("memd", "keeper", "etcd")
        }
        roles["client"] = children

        def read_clocks() -> tuple[dict[str, float], float]:
            return {role: sum(map(cpu_seconds, members)) for role, members in roles.items()}, time.time()

        before, began = read_clocks()
        logs = []
        for _ in range(SECONDS):
            time.sleep(1)
            logs.append(status())
        after, ended = read_clocks()
        resident, sockets = zip(*map(footprint, children[:64]))
        killed_at = time.time()
        until_whole = kill_a_home_in_every_group(folder, pids) if options.kill else None
        output = bench.communicate()[0]
    if not output:
        sys.exit(bench.returncode)
    result = json.loads(output)

    def seconds(start: float, end: float) -> Any:
        return result["series"][max(int(start - result["started_at"]), 0) : int(end - result["started_at"])]

    steady = seconds(began, ended)
    rate = statistics.mean(second["count"] for second in steady)
    figures = {key: result[key] for key in ("wrong", "failed", "unknown", "first_failure") if key in result}
    figures |= {
        "ops_per_second": round(rate),
        "cpu_us": {
            role: round((after[role] - before[role]) / (ended - began) / rate * 1e6, 2) for role in roles
        },
        "messages_per_op": round(result["per_op"]["messages"], 2),
        "p99_ms": round(statistics.median(second["p99_us"] for second in steady) / 1e3, 1),
        "longest_at_start_ms": round(max(second["max_us"] for second in seconds(0, began)) / 1e3),
        "client_mb": round(max(resident) / 1e6, 1),
        "client_sockets": max(sockets),
        "log_mb": round(max(one["log_bytes"] for one in logs) / 1e6),
        "log_size_mb": round(logs[0]["geometry"]["log_bytes"] * len(logs[0]["shards"]) / 1e6),
    }
    if options.kill:
        longest_us = max(second["max_us"] for second in seconds(killed_at, result["ended_at"] + 1))
        figures |= {"longest_after_kill_ms": round(longest_us / 1e3), "seconds_until_whole": until_whole}
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, nargs="+", default=[10, 20, 40])
    parser.add_argument("--clients", type=int, nargs="+", default=[64, 1800])
    parser.add_argument(
        "--rate", type=int, default=18_000, help="operations a second, of all clients together"
    )
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--kill", action="store_true", help="end by killing a home in every group at once")
    parser.add_argument("--connect-timeout-ms", type=int, help="for a machine that 1,800 starts overwhelm")
    parser.add_argument("up_flags", nargs="*")
    options = parser.parse_args()
    wrong = 0
    for servers in options.servers:
        for clients in options.clients:
            shape = ["--servers", servers, "--groups", servers // 10, "--code", "8+1"]
            with local_cluster(*shape, *options.up_flags) as folder:
                figures = measure(folder, options, clients)
            print(json.dumps({"servers": servers, "clients": clients} | figures), flush=True)
            wrong += figures["wrong"]
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
