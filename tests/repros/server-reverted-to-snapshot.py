#!/usr/bin/env python3
"""A memory server whose machine is put back to an earlier snapshot counts as lost: no key goes back to an
old value, and "whole" is true.
"""

import contextlib
import ctypes
import os
import signal
import socket
import sys
import time
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
PIDFD_GETFD, PIECE = 438, 1 << 20


def freeze(pid):
    os.kill(pid, signal.SIGSTOP)
    threads = list(Path(f"/proc/{pid}/task").glob("*/stat"))
    until(lambda: all(") T " in thread.read_text() for thread in threads), 10, "the server to stop")


def pieces_in_use(pid):
    """Where the server's memory, which is its largest mapping, has pages. It is all zeros elsewhere."""
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    spans = [[int(end, 16) for end in line.split()[0].split("-")] for line in lines]
    start, end = max(spans, key=lambda span: span[1] - span[0])
    assert end - start >= 1 << 30
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pages:
        return [
            at
            for at in range(start, end - PIECE + 1, PIECE)
            if max(os.pread(pages.fileno(), PIECE // 512, at // 512)[7::8]) >= 0x40  # Present, or swapped.
        ]


def end_connections(pid):
    """Also throws away what they have received."""
    process = os.pidfd_open(pid)
    for link in Path(f"/proc/{pid}/fd").iterdir():
        if os.readlink(link).startswith("socket:"):
            with socket.socket(
                fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(link.name), 0)
            ) as end:
                if not end.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                    with contextlib.suppress(OSError):  # The peer has hung up.
                        end.shutdown(socket.SHUT_RDWR)
                    with contextlib.suppress(OSError):
                        while end.recv(PIECE, socket.MSG_DONTWAIT):
                            pass


class Virtual(ByHand):
    @contextlib.contextmanager
    def reverted(self, address, seconds):
        """Takes a snapshot, and afterwards goes back to it, which takes that long. The server then has its
        old memory, the same incarnation and port, and no connections. The control keeps its memory.
        """
        pid = self.pids[node := self.node_at(address)]
        memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
        freeze(pid)
        snapshot = {at: os.pread(memory, PIECE, at) for at in pieces_in_use(pid)}
        os.kill(pid, signal.SIGCONT)
        self.wait_whole()
        yield
        time.sleep(3)
        freeze(pid), time.sleep(seconds)
        for at in [] if CONTROL else pieces_in_use(pid):
            assert os.pwrite(memory, snapshot.get(at, bytes(PIECE)), at) == PIECE
        end_connections(pid)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.5)
        assert self.processes[node].poll() is None, "the server did not survive its restore"


# A home, at once.
keys = [f"gold:{n}" for n in range(1000)]
with Virtual(memory="1GiB") as cluster:
    store = Resp(cluster.gateway(unordered=True))
    store.all(("SET", key, 100) for key in keys)
    with cluster.reverted(cluster.home(), 0):
        if set(store.all(("SET", key, 40) for key in keys)) != {"OK"}:
            sys.exit("a put failed")
    cluster.wait_whole()
    old = sum(got != b"40" for got in store.all(("GET", key) for key in keys))

# A holder of blocks, in 3 s. The rebuild is slowed meanwhile, because that of a large server takes minutes.
with Virtual(memory="1GiB", subnet=2, rebuild_mib_per_s=1) as cluster:
    with cluster.reverted(cluster.by_duty()[0], 3):
        stored = cluster.load("put", "player:", 200_000, 1200)["stored"]
    time.sleep(1)
    cluster.run("tune", rebuild_mib_per_s=0).check_returncode()
    cluster.wait_whole()
    cluster.run("ok-to-stop", home := cluster.home(), wait=True, timeout_s=10).check_returncode()
    cluster.kill(cluster.node_at(home))
    read = cluster.load("get", "player:", stored, 1200)
verdict(
    not old and not read["not_right"],
    (
        f"{old} of {len(keys)} keys went back to an old value with a home; with a holder of blocks, "
        f"{read['not_right']} of {read['asked']} were lost by a stop that ok-to-stop allowed"
    ),
)
