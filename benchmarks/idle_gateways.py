#!/usr/bin/env python3
"""idle_gateways.py [COUNT]: what the memory servers spend on gateways whose subscribers hear nothing.

Each gateway has a subscriber of a channel and of a pattern, as Socket.IO's adapter has.
"""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TESSERA = os.environ.get("TESSERA", str(Path(__file__).parent.parent / "build/release/bin/tessera"))
SECONDS = 10
SECONDS_UNTIL_QUIET = 18


def report(what: str, pids: list[str]) -> None:
    def nanoseconds() -> int:
        threads = (each for pid in pids for each in Path(f"/proc/{pid}/task").iterdir())
        return sum(int((each / "schedstat").read_text().split()[0]) for each in threads)

    before = nanoseconds()
    time.sleep(SECONDS)
    print(f"{what}: {(nanoseconds() - before) / SECONDS / 1e9:.3f} cores", flush=True)


def main(count: int) -> None:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        subprocess.run([TESSERA, "up", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
        stack.callback(lambda: subprocess.check_output([TESSERA, "down", "--dir", folder]))
        servers = [each.read_text().split()[0] for each in Path(folder, "pids").glob("memd-*")]
        report("no gateway", servers)
        command = [
            TESSERA,
            *f"gateway --no-password --port 0 --threads 1 --config {folder}/cluster.toml".split(),
        ]
        ports = []
        for _ in range(count):
            gateway = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(gateway.kill)
            ports.append(
                next(int(line.split(":")[-1]) for line in gateway.stdout or () if "listening" in line)
            )
        report(f"{count} gateways", servers)
        for port in ports:
            subscriber = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            for verb in (b"SUBSCRIBE", b"PSUBSCRIBE"):
                subscriber.sendall(verb + b" news\r\n")
                assert subscriber.recv(100).startswith(b"*3")
        time.sleep(SECONDS_UNTIL_QUIET)
        report(f"{count} gateways with subscribers", servers)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 300)
