#!/usr/bin/env python3
"""Connections that have not logged in take no more than --buffer-memory and 64 KiB each.

2,000 connections each send one inline command of 32,000 one-letter words to a gateway with a password. It is
longer than the 16 KiB that the manual allows before AUTH, and its words are kept and not counted. With --tls,
each sends only the first nine bytes of a handshake, which announce a long message. In the control the same
bytes are one word, or the announced message is short.
"""

import resource
import socket
import subprocess
import sys
import time

from lib.gateway import PASSWORD, peak_mib
from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
COUNT, PORT, BUFFER_MIB, TLS = 2000, 6379, 64, "--tls" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (COUNT + 2000, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
if TLS:
    sent = b"\x16\x03\x01\x00\x04\x01" + (500 if CONTROL else 131_000).to_bytes(3, "big")
else:
    sent = (
        b"*2\r\n$4\r\nECHO\r\n$64000\r\n" + b"a" * 64_000 + b"\r\n"
        if CONTROL
        else b"ECHO" + b" a" * 32_000 + b"\r\n"
    )

with Cluster(memory="256MiB") as cluster:
    (file := cluster.dir / "password").touch(0o600)
    file.write_text(PASSWORD)
    flags = {}
    if TLS:
        flags = {"tls_cert_file": cluster.dir / "cert", "tls_key_file": cluster.dir / "key"}
        making = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -out cert -keyout key"
        subprocess.run(making.split(), cwd=cluster.dir, check=True, capture_output=True)
    gateway = cluster.start(
        "gateway", port=PORT, password_file=file, buffer_memory=f"{BUFFER_MIB}MiB", **flags
    )
    held = [until(lambda: socket.create_connection(("127.0.0.1", PORT)), 10, "the gateway listens")]
    before = peak_mib(gateway)
    for _ in range(COUNT):
        held.append(socket.create_connection(("127.0.0.1", PORT)))
        held[-1].sendall(sent)
    time.sleep(3)
    peak, allowed = peak_mib(gateway), BUFFER_MIB + COUNT * 64 // 1024
verdict(
    peak <= allowed,
    f"{len(sent)} bytes on each connection took it from {before} to {peak} MiB, of {allowed} allowed",
)
