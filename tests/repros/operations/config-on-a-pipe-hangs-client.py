#!/usr/bin/env python3
"""A client whose configuration came through a named pipe, as secret managers hand files over, outlives a
stall of its servers.

Promise 4 and L14: a request ends by its deadline. After 0.5 s of trouble the client opens its configuration
file again, on the caller's thread (Roster::reread, read_file in src/config/config.cpp), and that blocks for
ever. A network file system that hangs would do the same. The control uses a plain file.
"""

import os
import signal
import time

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, verdict

with Cluster(memory="256MiB") as cluster:
    file, text = cluster.dir / "handed-over.toml", (cluster.dir / "cluster.toml").read_text()
    if CONTROL:
        file.write_text(text)
    else:
        os.mkfifo(file)
        in_background(file.write_text, text)
    redis = Resp(cluster.gateway(config=file, threads=1))
    redis("SET", "match", "x")
    time.sleep(1)
    servers = [pid for name, pid in cluster.pids.items() if name.startswith("memd")]

    def stall():  # As when the game's machine loses its network for 1.5 s.
        for number in (signal.SIGSTOP, signal.SIGCONT):
            [os.kill(pid, number) for pid in servers], time.sleep(1.5)

    in_background(stall)
    start = time.monotonic()
    try:
        answers = []
        while time.monotonic() - start < 5:
            answers.append(redis("GET", "match"))
    except TimeoutError:
        answers = None
verdict(answers is not None, "the gateway answered" if answers else "the gateway gave no answer for 15 s")
