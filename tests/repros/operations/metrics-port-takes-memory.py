#!/usr/bin/env python3
# Marks: test
"""One request to the metrics port, which asks for no login, cannot make a keeper or a gateway grow by more
than 32 MiB.

On 7f6d071, the limit of src/metrics/endpoint.cpp:48 covers neither headers nor chunks in cpp-httplib
0.11.
"""

import contextlib
import json
import socket
import time
from pathlib import Path

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
MIB = 1 if CONTROL else 256
REQUESTS = {
    "a chunked body": (
        b"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
        b"100000\r\n" + b"a" * (1 << 20) + b"\r\n",
    ),
    "an endless header": (b"GET /health HTTP/1.1\r\nX: ", b"a" * (1 << 20)),
}


def peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def growth(pid, address, start, piece):
    host, _, port = address.rpartition(":")
    before, end = peak_mib(pid), time.monotonic() + 15
    with contextlib.suppress(OSError), socket.create_connection((host, int(port)), timeout=5) as link:
        link.sendall(start)
        for _ in range(MIB):
            if time.monotonic() < end:
                link.sendall(piece)
    return peak_mib(pid) - before


with Cluster(memory="256MiB") as cluster:
    cluster.gateway(metrics="127.0.0.1:7102", threads=1)
    targets = {
        "keeper": (
            cluster.pids["keeper-0"],
            json.loads((cluster.dir / "nodes/keeper-0.json").read_text())["address"],
        ),
        "gateway": (cluster.children[-1].pid, "127.0.0.1:7102"),
    }
    grown = {
        f"the {who} for {what}": growth(*targets[who], *REQUESTS[what])
        for who, what in zip(targets, REQUESTS)
    }
verdict(
    max(grown.values()) <= 32,
    f"after {MIB} MiB in one request: "
    + ", ".join(f"{mib} MiB more in {case}" for case, mib in grown.items()),
)
