#!/usr/bin/env python3
"""A MULTI with a command that its user may not send applies nothing, whether that names a key or a channel.

Redis refuses a forbidden PUBLISH as it is queued, and so aborts the EXEC. The gateway answers QUEUED, applies
the writes, and puts NOPERM in the reply, so the order is paid and nobody hears of it. In the control the
forbidden command is a push to a list.
"""

import subprocess

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

PORT, PASSWORD = 7001, "a-password-for-the-tests"

isolate()
with Cluster(memory="256MiB") as cluster:
    (users := cluster.dir / "users.toml").touch(0o600)
    users.write_text(f'[shop]\npassword = "{PASSWORD}"\nprefix = "shop:"\n')
    cluster.spawn(
        cluster.tessera, "gateway", "--port", PORT, "--users-file", users, stdout=subprocess.DEVNULL
    )
    redis = until(lambda: Resp(PORT), 10, "the gateway listens")
    assert redis.all([("AUTH", "shop", PASSWORD), ("SET", "shop:gold", 100)]) == ["OK", "OK"]
    notice = ("RPUSH" if CONTROL else "PUBLISH", "orders", "sword")
    ended = redis.all([("MULTI",), ("DECRBY", "shop:gold", 60), notice, ("EXEC",)])[-1]
    gold = int(redis("GET", "shop:gold"))
verdict(gold == 100, f"EXEC answered {ended}, and of 100 gold {gold} are left")
