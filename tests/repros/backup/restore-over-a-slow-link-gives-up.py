#!/usr/bin/env python3
"""A restore gives up only when the cluster has not answered for 30 s, so it ends over a link of 100 Mbit/s.

docs/backup.md. The command runs on a machine behind such a link, with 40 values of 4 MiB and the 8 threads
that are the default on 16 cores. The cluster is idle and whole, and the backup over the same link works. The
control has `--threads 1`. Each Loader (src/backup/restore.cpp) sends a value whatever the others have in
flight, so the puts share the link until they pass their deadline or their chunks are cut, and are sent again.
Then one thread that has finished no block for 30 s ends the whole restore (Loader::take), although the others
are making progress. With `--overwrite`, the run that the message asks for starts from the beginning.
"""

import subprocess

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict
from lib.membership import census, must

isolate()
with ByHand(apart=True, clients=1, memory="1GiB") as cluster:
    census(cluster, "put", "k", 40, 4 << 20)
    must(cluster, "backup", cluster.dir / "monday")
    inside = cluster.inside["client-0"]
    for where, device in ((), "client-0"), (inside, "eth0"):
        rule = f"tc qdisc add dev {device} root tbf rate 100mbit burst 64k latency 50ms"
        subprocess.run([*where, *rule.split()], check=True)
    words = cluster.command("restore", cluster.dir / "monday", overwrite=True, threads=1 if CONTROL else 8)
    done = subprocess.run([*inside, *words], env=cluster.env, capture_output=True, text=True)
verdict(done.returncode == 0, f"exit code {done.returncode}: {(done.stderr + done.stdout).splitlines()[-1]}")
