#!/usr/bin/env python3
"""Times what a studio does for one player, and inside a game loop, and checks each answer.

It starts a local cluster. TESSERA names the program, and the package `tessera` must be on PYTHONPATH. The
last part reads the memory of the cluster's servers, which needs root where the kernel has Yama.
"""

import argparse
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from fleet import status, tessera

from tessera import Client

ROUNDS = 200
KEYS_OF_A_PLAYER = 5
PURGE_AFTER_S = 20


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - began:.4f} s", flush=True)


def median(name: str, call: Callable[[int], object]) -> None:
    times = []
    for number in range(ROUNDS):
        began = time.monotonic()
        assert call(number), name
        times.append(time.monotonic() - began)
    print(f"{name}: {statistics.median(times) * 1000:.2f} ms, the median of {ROUNDS}", flush=True)


def give_keys(client: Client, player: str, value: bytes = bytes(1200)) -> None:
    for number in range(KEYS_OF_A_PLAYER):
        client.put(f"item-{number}:{player}", value, group=f"player:{player}")


def groups(client: Client) -> None:
    for player in range(ROUNDS):
        give_keys(client, str(player))
    median("list a group", lambda n: len(list(client.scan(group=f"player:{n}"))) == KEYS_OF_A_PLAYER)
    median("export a group", lambda n: all(e.value for e in client.scan(group=f"player:{n}", values=True)))
    median("erase a group", lambda n: client.erase_group(f"player:{n}") == KEYS_OF_A_PLAYER)


def prefixes(client: Client) -> None:
    client.multi_put({f"ann:{number}": "v" for number in range(KEYS_OF_A_PLAYER)})
    for values in False, True:
        before = client.stats()["bytes_received"]
        with timed(f"scan a prefix, {'with' if values else 'without'} values"):
            assert len({entry.key for entry in client.scan("ann:", values=values)}) == KEYS_OF_A_PLAYER
        after = client.stats()["bytes_received"]
        assert isinstance(before, int) and isinstance(after, int)
        print(f"  it read {(after - before) / 1e6:.0f} MB")
    with timed("erase a prefix"):
        assert tessera("erase", "--prefix", "ann:").split()[0] == str(KEYS_OF_A_PLAYER)


def leases(client: Client) -> None:
    tokens: dict[int, int] = {}

    def acquire(number: int) -> bool:
        lease = client.acquire_lease(f"match:{number}", "me", 60)
        return lease is not None and bool(tokens.setdefault(number, lease.token))

    median("acquire a lease", acquire)
    median("renew a lease", lambda n: client.renew_lease(f"match:{n}", tokens[n], 60))
    median("release a lease", lambda n: client.release_lease(f"match:{n}", tokens[n]))


def open_and_flush(servers: list[int]) -> None:
    with timed("open, blocking"):
        client = Client()
    for number in range(1000):
        client.submit.put(f"save:{number}", bytes(1200))
    with timed("flush 1,000 puts"):
        assert client.flush(10) == 0
    for pid in servers:
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.05)
        with timed("open in the background, while no server answers"):
            waiting = Client(open_in_background=True)
        client.submit.put("save:0", "late")
        with timed("flush with a deadline of 0.1 s, while no server answers"):
            assert client.flush(0.1) == 1
    finally:
        for pid in servers:
            os.kill(pid, signal.SIGCONT)
    assert waiting.get("save:1")


def erased_restore(client: Client, folder: Path) -> None:
    for player in "ann", "anna":
        give_keys(client, player)
    tessera("backup", folder / "backup")
    (folder / "erased.txt").write_text("tessera:group:player:ann\n")
    for player in "ann", "anna":
        client.erase_group(f"player:{player}")
    restore = ["restore", folder / "backup", "--prefix", "item-", "--prefix", "tessera:group:"]
    with timed("restore two players, one of them erased"):
        tessera(*restore, "--erased", folder / "erased.txt")
    assert client.get("item-0:ann") is None and client.get("item-0:anna")
    with timed("the same with no list of the erased"):
        tessera(*restore)
    assert client.get("item-0:ann")


def holds(pid: int, text: bytes) -> bool:
    """Searches the largest mapping of a server, which is its region."""
    spans = [line.split()[0].split("-") for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    begin, end = max(((int(a, 16), int(b, 16)) for a, b in spans), key=lambda span: span[1] - span[0])
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        parts = (os.pread(memory.fileno(), min(1 << 24, end - at), at) for at in range(begin, end, 1 << 24))
        return any(text in part for part in parts)


def wiping(client: Client, servers: list[int]) -> None:
    secret = os.urandom(16)
    tessera("tune", "--purge-after-s", PURGE_AFTER_S)
    give_keys(client, "bo", secret * 75)
    time.sleep(4)  # The values are folded into stripes by then.
    assert any(holds(pid, secret) for pid in servers)
    with timed(f"wipe an erased group, with a promise of {PURGE_AFTER_S} s"):
        client.erase_group("player:bo")
        while any(holds(pid, secret) for pid in servers):
            pass


@contextmanager
def cluster_of(keys: int, memory: str) -> Iterator[tuple[Client, Path, list[int]]]:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        os.environ["TESSERA_CONFIG"] = str(folder / "cluster.toml")
        tessera("up", "--dir", folder, "--memory", memory, "--expected-keys", keys)
        try:
            tessera("bench", "--keys", keys, "--clients", 8, "--rate", 1000, "--seconds", 1)
            while status()["log_bytes"]:
                time.sleep(0.2)
            print(f"--- among {keys} keys of 1,200 bytes")
            with Client() as client:
                yield client, folder, [int(file.read_text()) for file in folder.glob("pids/memd-*.pid")]
        finally:
            tessera("down", "--dir", folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=5_000_000, help="of the large cluster; 0 leaves it out")
    parser.add_argument("--small-keys", type=int, default=100_000, help="of the small one; 0 leaves it out")
    options = parser.parse_args()
    if options.keys:
        with cluster_of(options.keys, f"{256 + options.keys // 1500}MiB") as (client, _, _):
            groups(client)
            prefixes(client)
    if options.small_keys:
        with cluster_of(options.small_keys, "256MiB") as (client, folder, servers):
            groups(client)
            leases(client)
            erased_restore(client, folder)
            wiping(client, servers)
            open_and_flush(servers)


if __name__ == "__main__":
    main()
