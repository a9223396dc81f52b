#!/usr/bin/env python3
"""A flush by a user with a prefix holds up no write of a key outside that prefix.

There is no fault. The user `cache` clears its keys with FLUSHDB, as django's cache.clear() does, and its
client times out after half a second and closes. The gateway then holds every key of every user until that
flush has ended, so the user `shop` cannot save. In the control the cache's client has no timeout.
"""

import contextlib
import subprocess
import time

import redis

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

PASSWORD, PORT = "a-password-for-the-tests", 7001

isolate()


def log_in(user):
    connection = Resp(PORT)
    assert connection("AUTH", user, PASSWORD) == "OK"
    return connection


def clear_cache():
    timeout = None if CONTROL else 0.5
    with contextlib.suppress(redis.TimeoutError, redis.ConnectionError):
        redis.Redis("127.0.0.1", PORT, username="cache", password=PASSWORD, socket_timeout=timeout).flushdb()


with Cluster(memory="512MiB", silence_ms=3000) as cluster:
    cluster.fill("cache:", 1_500_000, 20)
    (users := cluster.dir / "users.toml").touch(0o600)
    users.write_text("".join(f'[{u}]\npassword = "{PASSWORD}"\nprefix = "{u}:"\n' for u in ("cache", "shop")))
    flags = ["--port", PORT, "--users-file", users, "--allow-flush"]
    cluster.spawn(cluster.tessera, "gateway", *flags, stdout=subprocess.DEVNULL)
    shop = until(lambda: log_in("shop"), 10, "the gateway answers")
    in_background(clear_cache)
    began = last_saved = time.monotonic()
    longest, saves, refusals = 0, 0, []
    while time.monotonic() < began + 60 and (
        time.monotonic() < began + 6 or last_saved < time.monotonic() - 1
    ):
        reply = shop("SET", f"shop:inventory:{saves}", "sword")
        longest = max(longest, time.monotonic() - last_saved)
        if isinstance(reply, Refused):
            refusals.append(reply)
        else:
            saves, last_saved = saves + 1, time.monotonic()
        time.sleep(0.01)
verdict(
    not refusals,
    f"the shop saved nothing for {longest:.1f} s, and {len(refusals)} saves were refused"
    f"{': ' + refusals[0] if refusals else ''}",
)
