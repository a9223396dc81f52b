#!/usr/bin/env python3
"""One TLS connection that has not logged in holds up no other connection's writes.

It sends nothing but valid KeyUpdate messages, which OpenSSL takes within one SSL_read for as long as more
have arrived. In the control its records have a PING each instead. Meanwhile eight connections save keys.
"""

import contextlib
import ctypes
import multiprocessing
import socket
import ssl
import subprocess
import time

from lib.gateway import PASSWORD, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
PORT = 6379


def stranger():
    lib, pointer = ctypes.CDLL("libssl.so.3"), ctypes.c_void_p
    for name in ("TLS_client_method", "SSL_CTX_new", "SSL_new", "BIO_new", "BIO_s_mem"):
        getattr(lib, name).restype = pointer
    peer = socket.create_connection(("127.0.0.1", PORT))
    tls = pointer(lib.SSL_new(pointer(lib.SSL_CTX_new(pointer(lib.TLS_client_method())))))
    lib.SSL_set_fd(tls, peer.fileno()), lib.SSL_connect(tls)
    lib.SSL_set0_wbio(tls, made := pointer(lib.BIO_new(pointer(lib.BIO_s_mem()))))
    room, ready, began = ctypes.create_string_buffer(1 << 20), [], time.monotonic()

    def send():
        time.sleep(8)  # It gets ahead first, within the 10 s that it has for a login.
        with contextlib.suppress(OSError):
            while ready:
                peer.sendall(ready.pop(0))

    def drop_replies():
        with contextlib.suppress(OSError):
            while peer.recv(1 << 20):
                pass

    in_background(drop_replies)
    sender = in_background(send)
    while time.monotonic() < began + 30 and sender.is_alive():
        for _ in range(2000):
            if CONTROL:
                lib.SSL_write(tls, b"PING\n", 5)
            else:
                lib.SSL_key_update(tls, 0), lib.SSL_do_handshake(tls)
        ready.append(ctypes.string_at(room, lib.BIO_read(made, room, len(room))))


def connect():
    client = Resp(PORT)
    client.socket = ssl._create_unverified_context().wrap_socket(client.socket)
    client.socket.settimeout(60)
    client.replies = client.socket.makefile("rb")
    client("AUTH", PASSWORD)
    return client


def save(client, key, gaps):
    last, longest = time.monotonic(), 0
    while time.monotonic() < end:
        if client("SET", key, 1) == "OK":
            longest, last = max(longest, time.monotonic() - last), time.monotonic()
        time.sleep(0.05)
    gaps.append(round(max(longest, time.monotonic() - last), 1))


with Cluster(memory="256MiB") as cluster:
    (file := cluster.dir / "password").touch(0o600)
    file.write_text(PASSWORD)
    making = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -out cert -keyout key"
    subprocess.run(making.split(), cwd=cluster.dir, check=True, capture_output=True)
    files = {"tls_cert_file": cluster.dir / "cert", "tls_key_file": cluster.dir / "key"}
    cluster.start("gateway", port=PORT, password_file=file, threads=4, **files)
    clients = [until(connect, 10, "the gateway answers") for _ in range(8)]
    (other := multiprocessing.Process(target=stranger, daemon=True)).start()
    gaps, end = [], time.monotonic() + 32
    for thread in [in_background(save, client, f"key-{n}", gaps) for n, client in enumerate(clients)]:
        thread.join()
    other.kill()
verdict(
    len(gaps) == 8 and max(gaps) < 3, f"each connection's longest time with no save, in s: {sorted(gaps)}"
)
