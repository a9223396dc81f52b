#!/usr/bin/env python3
"""Times how long each fault takes to page, and then follows the runbook until the alerts have cleared.

Each drill has a cluster and a Prometheus of its own, which scrapes every 15 s with the shipped rules. With
no names it runs them all. TESSERA names the program, and the package `tessera` must be on PYTHONPATH.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from fleet import TESSERA, status, tessera

from tessera import Client, Error

RULES = Path(__file__).resolve().parent.parent / "packaging/alerts.yml"
KEYS = {f"key:{number}": os.urandom(1000) for number in range(20_000)}


def until(condition: Callable[[], object], what: str) -> None:
    end = time.monotonic() + 150
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError(what)
        time.sleep(0.25)


class Drill:
    def __init__(self, name: str, folder: Path, stack: contextlib.ExitStack) -> None:
        self.name, self.folder, self.stack = name, folder, stack
        os.environ["TESSERA_CONFIG"] = str(folder / "cluster.toml")
        tessera("up", "--dir", folder, "--memory", "256MiB")
        stack.callback(tessera, "down", "--dir", folder)
        self.client = stack.enter_context(Client(timeout=2))
        self.client.multi_put(KEYS)
        until(lambda: status()["keys"] == len(KEYS), "the keys are folded")
        tessera("backup", folder / "monday.backup")
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.prometheus = f"127.0.0.1:{free.getsockname()[1]}"
        keepers = [{"targets": [self.address("keeper-0"), self.address("keeper-1")]}]
        config = {
            "global": {"scrape_interval": "15s"},
            "rule_files": [str(RULES)],
            "scrape_configs": [{"job_name": "tessera", "static_configs": keepers}],
        }
        (folder / "prometheus.yml").write_text(json.dumps(config))
        self.run(
            "prometheus",
            f"--config.file={folder}/prometheus.yml",
            f"--storage.tsdb.path={folder}/tsdb",
            f"--web.listen-address={self.prometheus}",
        )
        until(lambda: len(self.query("count_over_time(tessera_serving[1m]) > 1")) == 2, "two scrapes")
        self.began = time.monotonic()

    def run(self, *command: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def address(self, node: str) -> str:
        return str(json.loads((self.folder / f"nodes/{node}.json").read_text())["address"])

    def home(self) -> str:
        home = status()["shards"][0]["home"]
        return next(f"memd-{number}" for number in range(6) if self.address(f"memd-{number}") == home)

    def pid(self, node: str) -> int:
        return int((self.folder / f"pids/{node}.pid").read_text())

    def signal(self, number: int, *nodes: str) -> None:
        for node in nodes:
            os.kill(self.pid(node), number)

    def start(self, node: str) -> str:
        return tessera("start", "--dir", self.folder, node).split()[-1]

    def query(self, expression: str) -> Any:
        url = f"http://{self.prometheus}/api/v1/query?query={urllib.parse.quote(expression)}"
        with contextlib.suppress(OSError), urllib.request.urlopen(url) as reply:
            return json.load(reply)["data"]["result"]
        return []

    def pages(self) -> set[str]:
        return {a["metric"]["alertname"] for a in self.query('ALERTS{alertstate="firing",severity="page"}')}

    def put_until_one_fails(self, size: int) -> None:
        with contextlib.suppress(Error):
            for number in range(10**6):
                self.client.put(f"extra:{number}", bytes(size))
        self.began = time.monotonic()

    def expect(self, *alerts: str) -> None:
        waiting = set(alerts)

        def all_have_fired() -> bool:
            for alert in waiting & self.pages():
                print(f"{self.name}: {alert} after {time.monotonic() - self.began:.0f} s", flush=True)
                waiting.remove(alert)
            return not waiting

        until(all_have_fired, f"{alerts}")

    def expect_recovery(self) -> None:
        tessera("wait", "--timeout-s", 60)
        until(lambda: not self.pages(), "the alerts clear")
        assert self.client.multi_get(KEYS) == list(KEYS.values())
        assert self.client.put("after", "1")
        print(f"{self.name}: the runbook's steps worked", flush=True)


def two_servers_die(drill: Drill) -> None:
    dead = ["memd-0", "memd-1"]
    drill.signal(signal.SIGKILL, *dead)
    drill.expect("TesseraDataUnreadable")
    tessera("add-server", drill.start("memd-6"), drill.start("memd-7"), "--no-wait")
    tessera("accept-loss", "--yes")
    drill.began = time.monotonic()
    drill.expect("TesseraAwaitingRestore")
    tessera("restore", drill.folder / "monday.backup", "--keep-existing", "--without-archive")
    tessera("wait")
    tessera("remove-server", *map(drill.address, dead))


def all_servers_freeze(drill: Drill) -> None:
    servers = [f"memd-{number}" for number in range(6)]
    drill.signal(signal.SIGSTOP, *servers)
    drill.expect("TesseraDataUnreadable", "TesseraNotServing")
    drill.signal(signal.SIGCONT, *servers)


def etcd_is_lost(drill: Drill) -> None:
    drill.signal(signal.SIGKILL, "etcd", drill.home())
    drill.expect("TesseraEtcdUnreachable")
    shutil.rmtree(drill.folder / "etcd/member")
    drill.start("etcd")
    tessera("recover-etcd")


def keepers_die(drill: Drill) -> None:
    drill.signal(signal.SIGKILL, "keeper-0", "keeper-1")
    drill.expect("TesseraNoKeeper")
    drill.run(TESSERA, "keeper", "--metrics", drill.address("keeper-0"))


def logs_fill(drill: Drill) -> None:
    drill.signal(signal.SIGKILL, "etcd", "keeper-1")
    drill.put_until_one_fails(10_000)
    drill.expect("TesseraLogBacklog", "TesseraNoKeeper")
    drill.start("etcd")


def memory_fills(drill: Drill) -> None:
    drill.put_until_one_fails(100_000)
    drill.expect("TesseraFull")
    for entry in drill.client.scan("extra:"):
        drill.client.delete(entry.key)


def a_secret_is_wrong(drill: Drill) -> None:
    (drill.folder / "game").mkdir()
    (drill.folder / "game/secret").write_text("the secret of last year")
    config = shutil.copy(drill.folder / "cluster.toml", drill.folder / "game")
    mended = threading.Event()

    def keep_opening() -> None:
        while not mended.wait(0.1):
            with contextlib.suppress(Error):
                Client(config).close()

    threading.Thread(target=keep_opening, daemon=True).start()
    drill.expect("TesseraWrongSecret")
    mended.set()


def a_server_runs_out_of_cpu(drill: Drill) -> None:
    """This needs a few idle cores. The servers get one core, and only the home of one key has much to do."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:1])
    for number in range(6):
        tessera("ok-to-stop", drill.address(f"memd-{number}"), "--wait", "--without-drain")
        drill.signal(signal.SIGKILL, f"memd-{number}")
        drill.start(f"memd-{number}")
    os.sched_setaffinity(0, cores[1:])
    tessera("wait")
    load = "--keys 1 --reads 1 --shape closed --in-flight 1 --clients 24 --seconds 150"
    bench = drill.run(TESSERA, "bench", *load.split())
    drill.began = time.monotonic()
    drill.expect("TesseraServerBusy")
    bench.terminate()
    os.sched_setaffinity(0, cores)


DRILLS = [
    two_servers_die,
    all_servers_freeze,
    etcd_is_lost,
    keepers_die,
    logs_fill,
    memory_fills,
    a_secret_is_wrong,
    a_server_runs_out_of_cpu,
]


@contextlib.contextmanager
def drill_for(name: str) -> Iterator[Drill]:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        drill = Drill(name, Path(folder), stack)
        yield drill
        drill.expect_recovery()


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is ended.
    by_name = {each.__name__: each for each in DRILLS}
    if not by_name.keys() >= set(sys.argv[1:]):
        sys.exit(f"{__doc__}\nThe drills: {' '.join(by_name)}")
    for name in sys.argv[1:] or by_name:
        with drill_for(name) as drill:
            by_name[name](drill)


if __name__ == "__main__":
    main()
