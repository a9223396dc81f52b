#!/usr/bin/env python3
"""A shard fails over if a gateway has had its other copy in view throughout, however often keepers restart.

The only keeper and the home crash together while a gateway runs. The keeper starts, crashes again as soon as
it has stamped the servers, and starts for good 4 s later. The key must then be readable within 10 s. In the
first run it has too few descriptors to take the shard, so it cannot fail over before that crash. In up to
five more, the crash is aimed between its taking the shard and the failover. In the control it starts once.
"""

import os
import re
import struct
import subprocess
import sys
import time

from lib.damage import Holder
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict
from lib.membership import start_again, summary

isolate()


def stamps(server):
    """The counts of lapses of the directory's words that may be stamps of the last minute, by place."""
    words, now_ms = (
        struct.iter_unpack("<qH6x", os.pread(server.memory, 1 << 20, server.base)),
        time.time() * 1e3,
    )
    return {place: lapses for place, (time_ms, lapses) in enumerate(words) if abs(time_ms - now_ms) < 60_000}


def crash_after_stamping(cluster, keeper, standby, _):
    ended = {place: lapses + 1 for place, lapses in stamps(standby).items()}
    start = cluster.command("start", keeper, dir=cluster.dir)
    subprocess.run(["prlimit", "--nofile=100", *start], env=cluster.env, check=True)
    cluster.pids[keeper] = int((cluster.dir / "pids" / f"{keeper}.pid").read_text())
    until(lambda: stamps(standby).items() & ended.items(), 10, "the lapse ends")
    cluster.signal(keeper)


def crash_after_taking_the_shard(cluster, keeper, _, log):
    start_again(cluster, keeper)
    until(lambda: re.search("needs the log|failover", log.read_text()), 10, "the lapse ends")
    cluster.signal(keeper)


def run(crash):
    """Returns whether the crash came in time."""
    with Cluster(memory="256MiB", shards=1, keepers=1) as cluster:
        assert Resp(cluster.gateway())("SET", "player:7", "sword") == "OK"
        home = cluster.node_at(cluster.home())
        standby = Holder(cluster, cluster.status()["shards"][0]["standbys"][0])
        keeper = cluster.signal(cluster.any("keeper"))
        cluster.signal(home)
        time.sleep(5)
        if not CONTROL:
            crash(cluster, keeper, standby, log := next(cluster.dir.rglob(f"{keeper}.log")))
            if "failover" in log.read_text():
                return False
        time.sleep(4)
        start_again(cluster, keeper)
        time.sleep(3)
        get, health = cluster.run("get", "player:7"), summary(cluster, 1)
    if get.stdout != b"sword":
        verdict(False, f"after a {crash.__name__}, a get gave {get.stdout + get.stderr}; {health}")
    return True


if not run(crash_after_stamping):
    sys.exit("a keeper without the descriptors for a shard has failed over")
if not any(run(crash_after_taking_the_shard) for _ in range(5)):
    sys.exit("the keeper always failed over before its second crash")
verdict(True, "the key was readable after each kind of crash")
