#!/usr/bin/env python3
"""A ZADD with no arguments gets an error, before or after AUTH, and the gateway goes on.

The guard looks for ZADD's option INCR even in a command that has been refused for its number of arguments.
With none it steps past the end of the words, and follows a place that an earlier command has left there. Here
that command is an AUTH with a long name and a wrong password, so no connection ever logs in. In the control
the ZADD has a key, and is still refused for its number of arguments.
"""

import time

from lib.gateway import PASSWORD, encode
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

PORT, BAD = 7001, ("ZADD", "board") if CONTROL else ("ZADD",)

isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    (file := cluster.dir / "password").touch(0o600)
    file.write_text(PASSWORD)
    gateway = cluster.start("gateway", port=PORT, threads=2, password_file=file)
    cluster.meant_to_crash.append(gateway)
    until(lambda: Resp(PORT)("AUTH", PASSWORD) == "OK", 10, "the gateway answers")
    connections = []
    try:
        while len(connections) < 500:
            connections.append(Resp(PORT))
            connections[-1].socket.sendall(encode("AUTH", "u" * 16_000, "pw") + encode(*BAD))
            assert "WRONGPASS" in connections[-1].read() and "wrong number" in connections[-1].read()
    except OSError:
        time.sleep(2)
    code = gateway.poll()
verdict(
    code is None,
    f"after {len(connections)} connections without a login, the gateway "
    + ("runs" if code is None else f"had ended by signal {-code}"),
)
