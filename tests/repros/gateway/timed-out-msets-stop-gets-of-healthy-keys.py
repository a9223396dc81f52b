#!/usr/bin/env python3
"""While one group is silent, GETs of the other group's keys go on, whatever other clients have given up on.

A client with a short timeout keeps sending an MSET of one key in each group, and giving up. Each holds both
keys until the gateway's timeout, and the next holds them before that. So a game's GETs of the healthy key
get UNAVAILABLE for the whole outage. In the control that client has no timeout.
"""

import contextlib
import os
import signal
import time

from lib.gateway import in_background, pause
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
SILENT, HEALTHY = "banner{@0}", "motd{@1}"


def publish():
    while time.monotonic() < end:
        editor = Resp(port)
        editor("CLIENT", "NO-RESEND", "ON")
        editor.socket.settimeout(None if CONTROL else 0.5)
        with editor.socket, editor.replies, contextlib.suppress(TimeoutError):
            editor("MSET", SILENT, time.time(), HEALTHY, time.time())


with Cluster(memory="128MiB", servers=12, groups=2, shards=2) as cluster:
    game = Resp(port := cluster.gateway())
    game("MSET", SILENT, "hello", HEALTHY, "hello")
    status = cluster.status()
    silent = [s["address"] for s in status["servers"] if s["group"] == status["shards"][0]["group"]]
    pause(*(pids := [cluster.pids[cluster.node_at(address)] for address in silent]))
    end, replies = time.monotonic() + 10, []
    editor = in_background(publish)
    while time.monotonic() < end:
        replies.append(game("GET", HEALTHY))
        time.sleep(0.1)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    editor.join()
errors = [reply for reply in replies if isinstance(reply, Refused)]
verdict(not errors, f"{len(errors)} of {len(replies)} GETs of a healthy key failed {errors[:1]}")
