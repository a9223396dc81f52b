#!/usr/bin/env python3
"""A slow script holds up only the connections of its own thread, with TLS as without.

There is no fault. A read-only analyst pipelines four EVAL_RO of a second each, on a gateway of four threads.
Eight game connections, two on each thread, each save a key of their own every 20 ms. With TLS, unread input
on the busy thread counts as a close, for which the writes of all threads wait until they are refused. In the
control there is no TLS.
"""

import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

PASSWORD, PORT, GAMES = "a-password-for-the-tests", 7001, 8
REPORT = "local began = os.clock() while os.clock() < began + 1 do end return 1"

isolate()


def log_in(user):
    connection = Resp(PORT)
    if not CONTROL:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection.socket = context.wrap_socket(connection.socket)
        connection.replies = connection.socket.makefile("rb")
    connection.socket.settimeout(60)
    assert connection("AUTH", user, PASSWORD) == "OK"
    return connection


def play(number):
    longest, refusals = 0, 0
    while not has_ended:
        began = time.monotonic()
        refusals += isinstance(games[number]("SET", f"match:{number}", "state"), Refused)
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.02)
    return longest, refusals


with Cluster(memory="256MiB", silence_ms=3000) as cluster, ThreadPoolExecutor(GAMES) as pool:
    (users := cluster.dir / "users.toml").touch(0o600)
    users.write_text(
        f'[game]\npassword = "{PASSWORD}"\n[analyst]\npassword = "{PASSWORD}"\nread_only = true\n'
    )
    key, certificate = cluster.dir / "key.pem", cluster.dir / "certificate.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway".split()
    subprocess.run([*request, "-keyout", key, "-out", certificate], capture_output=True, check=True)
    tls = [] if CONTROL else ["--tls-cert-file", certificate, "--tls-key-file", key]
    flags = ["--port", PORT, "--threads", 4, "--buffer-memory", "1GiB", "--users-file", users, *tls]
    cluster.spawn(cluster.tessera, "gateway", *flags, stdout=subprocess.DEVNULL)
    analyst = until(lambda: log_in("analyst"), 10, "the gateway answers")
    games, has_ended = [log_in("game") for _ in range(GAMES)], False
    playing = pool.map(play, range(GAMES))
    time.sleep(0.5)
    answers = analyst.all([("EVAL_RO", REPORT, 0)] * 4)
    has_ended = True
    results = list(playing)
    assert answers == [1] * 4, answers
held = sum(longest > 1.5 for longest, _ in results)
verdict(
    held <= GAMES // 4,
    f"{held} of {GAMES} connections waited over 1.5 s for a SET, of which {GAMES // 4} share the script's"
    " thread; "
    f"{sum(refusals for _, refusals in results)} SETs were refused",
)
