#!/usr/bin/env python3
# Marks: test
"""A peer that is cut gets the replies that it is owed and the notice, even if it had sent a further verb.

Promise C56. A stalled peer has not yet read the reply to a READ of 1 MiB, behind which a WRITE has been
applied. It is cut, and sends one more verb before it reads. In the control it sends none. On 7f6d071,
src/memserver/session.cpp:60 closes the socket as soon as the kernel has taken the notice. Linux answers
the further verb with a reset, and throws away what it had not yet delivered.
"""

import contextlib
import hashlib
import hmac
import os
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from lib.harness import CONTROL, isolate, program, until, verdict

READ, WRITE, CUT, MIB = 1, 2, 4, 1 << 20


def verb(kind, offset, length):
    return struct.pack("<QI", kind | offset << 8, length)


def take(link, count):
    data = b""
    with contextlib.suppress(ConnectionError):
        while len(data) < count and (piece := link.recv(count - len(data))):
            data += piece
    return data


def connect(port):
    link = socket.create_connection(("127.0.0.1", port), timeout=10)
    greeting = take(link, 40)
    # Both ends see this path, so the connection needs no encryption.
    ends = [
        b"\0" * 10 + b"\xff\xff" + socket.inet_aton(host) + struct.pack(">H", number)
        for host, number in (link.getsockname(), link.getpeername())
    ]
    network = Path("/proc/sys/kernel/random/boot_id").read_bytes()[:36] + struct.pack(
        "<Q", os.stat("/proc/self/ns/net").st_ino
    )
    proof = greeting[:8] + os.urandom(32) + hashlib.sha256(b"".join(ends) + network).digest() + bytes(8)
    link.sendall(proof + hmac.digest(secret, b"peer" + greeting[8:] + proof, "sha256"))
    return link, struct.unpack_from("<3Q", take(link, 176))[2]


isolate()
secret, untold, TRIES = os.urandom(16).hex().encode(), 0, 10
(file := Path(tempfile.mkdtemp(), "secret")).write_bytes(secret)
with subprocess.Popen(
    [program("tessera-memd"), "--listen", "127.0.0.1:0", "--memory", "16MiB", "--secret-file", file],
    stdout=subprocess.PIPE,
) as server:
    try:
        port = int(server.stdout.readline().rpartition(b":")[2])
        keeper = connect(port)[0]
        for n in range(1, TRIES + 1):
            (peer, peer_id), word = connect(port), bytes([n]) * 16
            peer.sendall(verb(READ, 0, MIB) + verb(WRITE, 2 * MIB, 16) + word)
            until(
                lambda: keeper.sendall(verb(READ, 2 * MIB, 16)) or take(keeper, 17)[1:] == word,
                5,
                "the write is applied",
            )
            keeper.sendall(verb(CUT, peer_id, 0)), take(keeper, 1)
            time.sleep(0.1)
            if not CONTROL:
                peer.sendall(verb(READ, 0, 16))
            untold += take(peer, MIB + 3)[MIB + 1 :] != b"\0\3"
    finally:
        server.kill()
verdict(
    not untold,
    f"{untold} of {TRIES} peers that were cut learnt neither of their applied WRITE nor of the cut",
)
