#!/usr/bin/env python3
"""A backup and a restore outlast a fault of a few seconds, also if it meets them as they connect.

docs/backup.md: "They give up when the cluster has not answered for 30 s". A firewall resets every new
connection to the servers for 3 s. In the control it has stopped before the commands start.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

RESET = """table ip fault { chain out { type filter hook output priority 0;
  tcp dport 7100 tcp flags == syn reject with tcp reset; }; }"""


def under_resets(*words):
    subprocess.run(["nft", "-f", "-"], input=RESET, text=True, check=True)
    command = None if CONTROL else cluster.start(*words)
    time.sleep(3)
    subprocess.run(["nft", "delete table ip fault"], check=True)
    return (command or cluster.start(*words)).wait()


isolate()
with ByHand(servers=4, code="2+1", shards=2) as cluster:
    cluster.run("put", "gold", "100").check_returncode()
    cluster.run("backup", cluster.dir / "first").check_returncode()
    cluster.run("put", "gold", "40").check_returncode()
    backup = under_resets("backup", cluster.dir / "second")
    restore = under_resets("restore", cluster.dir / "first", "--overwrite")
    gold = cluster.run("get", "gold").stdout.strip()
verdict(
    (backup, restore, gold) == (0, 0, b"100"),
    f"backup exits {backup}, restore exits {restore}, and the key is then {gold!r}",
)
