"""What the scripts about the Redis gateway share."""

import contextlib
import os
import signal
import socket
import threading
from pathlib import Path

from lib.harness import until


def encode(*words):
    words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


def in_background(function, *args):
    thread = threading.Thread(target=function, args=args, daemon=True)
    thread.start()
    return thread


def pause(*pids):
    """On a busy machine a process's threads go on serving for a while after the signal has been sent."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    threads = [stat for pid in pids for stat in Path(f"/proc/{pid}/task").glob("*/stat")]
    until(lambda: all(") T " in stat.read_text() for stat in threads), 10, "the processes have stopped")


def peak_mib(process):
    line = next(
        row for row in Path(f"/proc/{process.pid}/status").read_text().splitlines() if row.startswith("VmHWM")
    )
    return int(line.split()[1]) >> 10


def metric(port, name):
    import urllib.request

    page = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://127.0.0.1:{port}/metrics")
        .read()
        .decode()
    )
    return float(
        next(row for row in page.splitlines() if row.startswith(f"tessera_gateway_{name} ")).split()[1]
    )


def copy(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()


def proxy(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for each in (near, far):
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        in_background(copy, near, far), in_background(copy, far, near)
