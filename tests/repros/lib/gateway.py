"""What the scripts about the Redis gateway share."""

import threading
from pathlib import Path


def encode(*words):
    words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


def in_background(function, *args):
    thread = threading.Thread(target=function, args=args, daemon=True)
    thread.start()
    return thread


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
