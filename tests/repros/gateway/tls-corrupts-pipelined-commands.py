#!/usr/bin/env python3
"""Over TLS the gateway stores the bytes that its clients have sent.

There is no fault. Each of four games shares one TLS connection, as ioredis does, and sends commands without
waiting, a packet at a time: saves of 20 KB to new keys, and increments. Three other connections keep the
gateway's thread busy with scripts of 3 ms. When the gateway looks twice for a close with new input in
between, it replaces that input by old bytes of its stack. So it confirms saves and stores nothing, or another
connection's bytes. In the control there is no TLS.
"""

import contextlib
import select
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

PORT, GAMES, REPORTERS, SECONDS = 7001, 4, 3, 15
REPORT = "local began = os.clock() while os.clock() < began + 0.003 do end"

isolate()


def value_of(key):
    return f"{key};".encode() * 1200


def connect():
    connection = socket.create_connection(("127.0.0.1", PORT), timeout=15)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return connection if CONTROL else context.wrap_socket(connection)


def report():
    with connect() as connection:
        while time.monotonic() < end:
            connection.sendall(encode("EVAL_RO", REPORT, 0)), connection.recv(100)


def play(game):
    """Returns the keys whose saves were confirmed, and the wrong replies. After one it reconnects."""
    saved, wrong, number = [], [], 0
    while time.monotonic() < end:
        waiting, text, errors = [], b"", len(wrong)
        with connect() as connection, contextlib.suppress(OSError):
            while time.monotonic() < end and len(wrong) == errors:
                key, is_save = f"inventory:{game}:{(number := number + 1)}", number % 10 != 1
                command = encode("SET", key, value_of(key)) if is_save else encode("INCR", key)
                for at in range(0, len(command), 1400):
                    connection.sendall(command[at : at + 1400]), time.sleep(0.0005)
                waiting.append((key, b"+OK" if is_save else b":1"))
                if len(waiting) < 500 and not select.select([connection], [], [], 0)[0]:
                    continue
                *lines, text = (text + (connection.recv(65536) or b"closed\r\n")).split(b"\r\n")
                for line in lines:
                    key, expected = waiting.pop(0) if waiting else (None, None)
                    if line == expected:
                        saved += [key] * (line == b"+OK")
                    elif not line.startswith((b"-UNAVAILABLE", b"-UNKNOWN")):
                        wrong.append(line[:45].decode(errors="replace"))
                        break
    return saved, wrong


with Cluster(memory="512MiB", silence_ms=3000) as cluster, ThreadPoolExecutor(GAMES + REPORTERS) as pool:
    key, certificate = cluster.dir / "key.pem", cluster.dir / "certificate.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway".split()
    subprocess.run([*request, "-keyout", key, "-out", certificate], capture_output=True, check=True)
    tls = {} if CONTROL else {"tls_cert_file": certificate, "tls_key_file": key}
    cluster.start("gateway", port=PORT, threads=1, timeout_ms=10_000, **tls)
    until(connect, 10, "the gateway listens")
    end = time.monotonic() + SECONDS
    for _ in range(REPORTERS):
        pool.submit(report)
    results = list(pool.map(play, range(GAMES)))
    saved, wrong = ([each for result in results for each in result[part]] for part in (0, 1))
    values = Resp(cluster.gateway(timeout_ms=10_000)).all(("GET", key) for key in saved)
assert saved
other = [(key, value) for key, value in zip(saved, values) if value not in (None, value_of(key))]
foreign = sum(
    any(b"inventory:%d:" % game in value for game in range(GAMES) if game != int(key.split(":")[1]))
    for key, value in other
)
verdict(
    not (None in values or other or wrong),
    f"of {len(saved)} confirmed saves, {values.count(None)} were absent and {len(other)} had other bytes,"
    " which in "
    f"{foreign} were another connection's; {len(wrong)} replies were wrong",
)
