"""Snapshots of the memory of a server that has at least 1 GiB."""

import contextlib
import ctypes
import os
import signal
import socket
from pathlib import Path

from lib.harness import until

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


class Snapshot:
    def __init__(self, pid):
        self.pid, self.memory = pid, os.open(f"/proc/{pid}/mem", os.O_RDWR)
        freeze(pid)
        self.pieces = {at: os.pread(self.memory, PIECE, at) for at in pieces_in_use(pid)}
        os.kill(pid, signal.SIGCONT)

    def put_back(self):
        """The server must be frozen."""
        for at in pieces_in_use(self.pid):
            assert os.pwrite(self.memory, self.pieces.get(at, bytes(PIECE)), at) == PIECE
