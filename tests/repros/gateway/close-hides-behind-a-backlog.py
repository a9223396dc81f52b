#!/usr/bin/env python3
# Marks: open
"""A closed connection's write does not undo its client's next one, also at the head of a long pipeline.

The servers are paused, so the gateway reads only an eighth of its memory ahead. The client gives up, closes
with a close_notify, and writes the key again. In the control the pipeline is short, so the close is seen.
"""
import contextlib
import os
import signal
import socket
import ssl
import subprocess
import time

from lib.gateway import encode, pause
from lib.harness import CONTROL, Cluster, Resp, free_port, isolate, verdict

isolate()


def connect():
    context = ssl.create_default_context(cafile=cert)
    each = context.wrap_socket(socket.create_connection(("127.0.0.1", port), 30), server_hostname="own")
    each.sendall(encode("PING"))
    assert each.recv(99) == b"+PONG\r\n"
    return each


with Cluster(memory="256MiB", shards=1, silence_ms=10000) as cluster:
    cert, key, port = cluster.dir / "cert", cluster.dir / "key", free_port()
    request = "/usr/bin/openssl req -x509 -newkey ed25519 -nodes -subj /CN=own -out".split()
    subprocess.run([*request, cert, "-keyout", key], check=True, capture_output=True)
    flags = {"tls_cert_file": cert, "tls_key_file": key, "buffer_memory": "16MiB", "timeout_ms": 30000}
    cluster.start("gateway", port=port, threads=1, stdout=subprocess.PIPE, **flags).stdout.readline()
    reader, old, new = Resp(cluster.gateway()), connect(), connect()
    servers = [pid for name, pid in cluster.pids.items() if name.startswith(("keeper", "memd"))]
    pause(*servers)
    rest = encode("SET", "other", "x" * 1000) * (1 if CONTROL else 2400)
    old.sendall(encode("KEYS", "*") + encode("SET", "sword", "old") + rest)
    time.sleep(1)
    old.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        old.unwrap()
    time.sleep(0.2)
    new.sendall(encode("SET", "sword", "new"))
    time.sleep(0.2)
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    assert new.recv(99) == b"+OK\r\n"
    time.sleep(2)
    value = reader("GET", "sword")
verdict(value == b"new", f"after the confirmed write of 'new', the key has {value}")
