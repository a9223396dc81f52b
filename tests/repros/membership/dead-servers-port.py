#!/usr/bin/env python3
# Marks: test
"""A program that lacks the secret and listens where a dead server did can neither read nor write a live
server.

It passes a live server's greeting to a keeper that dials the dead address, and the keeper's answer
back. It speaks wire version 3: when the wire changes, change `verb` and the sizes with it.

On 7f6d071, the proof of src/verbs/wire.cpp:23 names neither the server that was dialled nor the
connection.
"""

import contextlib
import os
import socket
import struct
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GREETING, PROOF, WELCOME, READ, WRITE = 40, 112, 176, 1, 2
VALUE = b"ann's login token " + os.urandom(8).hex().encode()


def endpoint(address):
    host, _, port = address.rpartition(":")
    return host, int(port)


def take(link, count):
    data = bytearray()
    while len(data) < count:
        if not (more := link.recv(count - len(data))):
            raise ConnectionError("closed")
        data += more
    return bytes(data)


def verb(link, kind, offset, length, body=b""):
    link.sendall(struct.pack("<QI", kind | offset << 8, length) + body)
    if take(link, 1) != b"\0":
        raise ConnectionError("refused")
    return take(link, length) if kind == READ else b""


def proof_from_a_caller(greeting):
    with socket.create_server(endpoint(dead)) as listener:
        listener.settimeout(10)
        with listener.accept()[0] as caller:
            caller.settimeout(2)
            caller.sendall(greeting)
            return take(caller, PROOF)


with Cluster(memory="256MiB") as cluster:
    cluster.run("put", "login:ann", "-", input=VALUE).check_returncode()
    live, dead = cluster.home(), cluster.by_duty()[0]
    cluster.signal(cluster.node_at(dead))
    time.sleep(0.5)
    done = []
    with socket.create_connection(endpoint(live), timeout=5) as link:
        greeting = take(link, GREETING)
        link.sendall(greeting[:8] + os.urandom(PROOF - 8) if CONTROL else proof_from_a_caller(greeting))
        admission, _, _, region = struct.unpack_from("<4Q", take(link, WELCOME))
        # A relayed proof is admitted, but only to TLS, so the server hangs up on a plain verb.
        with contextlib.suppress(ConnectionError):
            places = range(0, region, 8 << 20) if admission == 0 else []
            if any(VALUE in verb(link, READ, at, min(9 << 20, region - at)) for at in places):
                done.append("read a stored value")
            if places:
                verb(link, WRITE, region - 16, 16, verb(link, READ, region - 16, 16))
                done.append("had a write accepted")
verdict(not done, f"without the secret it did {len(done)} of 2 things: {'; '.join(done) or 'none'}")
