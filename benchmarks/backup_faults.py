#!/usr/bin/env python3
"""Runs the main job beside a continuous backup, through faults and changes of the cluster.

For each event it prints the greatest age of the backup's last restore point until the cluster is at rest.
Flags that it does not know go to `tessera bench`.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

EVENTS = ["kill-home", "pause-home", "kill-blocks", "drain-home", "grow", "flood"]


class Run:
    def __init__(self, tessera: str, folder: Path, load_flags: list[str]) -> None:
        self.tessera = tessera
        self.cluster = folder / "cluster"
        self.load_flags = load_flags
        self.oldest = 0.0
        self.metrics = ""
        os.environ["TESSERA_CONFIG"] = str(self.cluster / "cluster.toml")

    def call(self, *words: str) -> str:
        return subprocess.run([self.tessera, *words], capture_output=True, text=True, check=False).stdout

    def metric(self, name: str) -> float:
        page = urllib.request.urlopen(f"http://{self.metrics}/metrics").read().decode()
        return float(re.findall(rf"^tessera_backup_{name} (\S+)", page, re.M)[0])

    def watch_age(self, done: threading.Event) -> None:
        while not done.wait(0.05):
            self.oldest = max(self.oldest, self.metric("age_seconds"))

    def victim(self, home: bool) -> tuple[str, int]:
        status = json.loads(self.call("status", "--json"))
        copies = [shard["home"] for shard in status["shards"]]
        copies += [standby for shard in status["shards"] for standby in shard["standbys"]]
        for file in sorted((self.cluster / "pids").glob("memd-*")):
            pid = int(file.read_text().split()[0])
            command = Path(f"/proc/{pid}/cmdline")
            found = re.findall(r"127\.0\.0\.1:\d+", command.read_text()) if command.exists() else []
            if found and (found[0] == copies[0] if home else found[0] not in copies):
                return found[0], pid
        raise RuntimeError("no such server")

    def strike(self, event: str) -> None:
        small = ["bench", "--value-size", "8", "--key-prefix", event]
        if event == "grow":
            self.call(
                *small,
                *"--no-load --sweep --reads 0 --clients 1 --keys 9000000 --rate 100000 --seconds 15".split(),
            )
            return
        if event == "flood":
            self.call(*small, "--keys", "4000000", "--seconds", "0.1")
            return
        address, pid = self.victim(event != "kill-blocks")
        if event == "drain-home":
            self.call("drain", address)
        elif event == "pause-home":
            os.kill(pid, signal.SIGSTOP)
            time.sleep(4)
            os.kill(pid, signal.SIGCONT)
        else:
            os.kill(pid, signal.SIGKILL)

    def measure(self, events: list[str]) -> None:
        self.call("bench", *self.load_flags, "--seconds", "0.1")
        log = self.cluster.parent / "log"
        backup = subprocess.Popen(
            [
                self.tessera,
                "backup",
                self.cluster.parent / "backups",
                "--continuous",
                "--metrics",
                "127.0.0.1:0",
            ],
            stderr=log.open("w"),
        )
        load = subprocess.Popen(
            [self.tessera, "bench", "--no-load", *self.load_flags, "--seconds", "3600"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        done = threading.Event()
        try:
            while "has a restore point" not in log.read_text() and backup.poll() is None:
                time.sleep(0.1)
            self.metrics = re.findall(r"serving metrics on (\S+)", log.read_text())[0]
            threading.Thread(target=self.watch_age, args=(done,), daemon=True).start()
            for event in events:
                time.sleep(1.5)
                self.oldest, began, scans = 0.0, time.monotonic(), self.metric("scans_total")
                written = self.metric("bytes_total")
                self.strike(event)
                time.sleep(1)
                self.call("wait")
                while self.metric("age_seconds") > 1:
                    time.sleep(0.1)
                scans = self.metric("scans_total") - scans
                written = (self.metric("bytes_total") - written) / 1e6
                took = time.monotonic() - began
                work = f"{scans:.0f} scans, {written:.0f} MB"
                print(f"{event}: at most {self.oldest:.1f} s old in {took:.0f} s, {work}", flush=True)
        finally:
            done.set()
            for process in (load, backup):
                process.terminate()
                process.wait()
            print(log.read_text(), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tessera", default=str(Path(__file__).parent / "../build/release/bin/tessera"))
    parser.add_argument("--up", default="--servers 9 --code 4+1 --memory 1GiB --prefault")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=EVENTS)
    options, load_flags = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as folder:
        run = Run(options.tessera, Path(folder), load_flags)
        try:
            run.call("up", "--dir", str(run.cluster), *options.up.split())
            run.measure(options.events)
        finally:
            run.call("down", "--dir", str(run.cluster))


if __name__ == "__main__":
    main()
