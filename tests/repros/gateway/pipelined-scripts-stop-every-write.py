#!/usr/bin/env python3
"""Once a client has closed its connection, the rest of its pipelined scripts do not run, and others are
served.

There is no fault. A read-only analyst pipelines twelve EVAL_RO with an endless loop, and gives up after a
second. The thread runs all twelve for their 1.5 s each without looking at any socket. So it does not see the
close, and the writes of all four threads wait for it to see that. In the control the pipeline has one script.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

PASSWORD, PORT, GAMES = "a-password-for-the-tests", 7001, 8

isolate()


def log_in(user):
    connection = Resp(PORT)
    connection.socket.settimeout(200)
    assert connection("AUTH", user, PASSWORD) == "OK"
    return connection


def play(number):
    """Returns the longest time without a save."""
    longest, last_saved = 0, time.monotonic()
    while last_saved < closed_at + 2:
        if not isinstance(games[number]("SET", f"match:{number}", "state"), Refused):
            longest, last_saved = max(longest, time.monotonic() - last_saved), time.monotonic()
        time.sleep(0.02)
    return longest


with Cluster(memory="256MiB", silence_ms=3000) as cluster, ThreadPoolExecutor(GAMES) as pool:
    (users := cluster.dir / "users.toml").touch(0o600)
    users.write_text(
        f'[game]\npassword = "{PASSWORD}"\n[analyst]\npassword = "{PASSWORD}"\nread_only = true\n'
    )
    flags = ["--port", PORT, "--threads", 4, "--buffer-memory", "1GiB", "--users-file", users]
    cluster.spawn(cluster.tessera, "gateway", *flags, stdout=subprocess.DEVNULL)
    analyst = until(lambda: log_in("analyst"), 10, "the gateway answers")
    games, closed_at = [log_in("game") for _ in range(GAMES)], time.monotonic() + 1
    playing = pool.map(play, range(GAMES))
    analyst.socket.sendall(encode("EVAL_RO", "while true do end", 0) * (1 if CONTROL else 12))
    time.sleep(1)
    analyst.replies.close(), analyst.socket.close()
    waits = sorted(playing)
verdict(waits[-1] < 10, f"the {GAMES} game connections saved nothing for {waits[0]:.1f} to {waits[-1]:.1f} s")
