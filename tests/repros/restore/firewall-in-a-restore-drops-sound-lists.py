#!/usr/bin/env python3
"""The restore after a loss leaves a sound large list alone, although a firewall hides two servers for a
while.

The game fills 40 lists after accept-loss. The restore is slowed by signals, so that the lists merge during
its scan for lost pages, and a firewall rejects two servers just after that scan, while the game goes on
pushing. No server loses anything. The control has the same pauses and no firewall.
"""

import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from lib.archived import Archived
from lib.gateway import pause
from lib.harness import CONTROL, Refused, Resp, isolate, until, verdict

LISTS = [f"log:{n}{{@1}}" for n in range(40)]


def push(entries):
    return [store("RPUSH", key, *(os.urandom(100) for _ in range(entries))) for key in LISTS]


def nft(text):
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


isolate()
with Archived(shards=2, memory="512MiB") as cluster:
    backup, said = cluster.dir / "monday.backup", cluster.dir / "said"
    cluster.fill("item:", 100_000, 100), cluster.must("backup", backup)
    cluster.lose_blocks(), cluster.wait_whole(30)
    store = Resp(cluster.gateway(timeout_ms=10_000))
    push(1000)
    words = cluster.command("restore", backup, "--keep-existing", "--without-archive", threads=1)
    restore = cluster.spawn(*words, stdout=(log := said.open("w")), stderr=log)
    while "lost pages" not in said.read_text():  # It reports after a second.
        assert restore.poll() is None, said.read_text()
        restore.send_signal(signal.SIGSTOP), time.sleep(0.1), restore.send_signal(signal.SIGCONT), time.sleep(
            0.003
        )
    pause(restore.pid)
    threads = sorted(Path(f"/proc/{restore.pid}/task").iterdir(), key=lambda task: int(task.name))
    scanner = max(threads[1:], key=lambda task: int((task / "schedstat").read_text().split()[0]))
    for _ in range(6):
        lengths = push(400)
    assert set(lengths) == {3400}
    until(lambda: b" 0 B to fold" in cluster.run("status").stdout, 25, "the log is folded")
    restore.send_signal(signal.SIGCONT)
    while scanner.exists():
        pass
    pause(restore.pid)
    hosts = ", ".join(address.split(":")[0] for address in cluster.by_duty()[:2])
    push(1)  # The game goes on, so the heads stay readable.
    nft("add table ip f\nadd chain ip f o { type filter hook output priority 0; }")
    nft(f"add rule ip f o ip daddr {{ {hosts} }} tcp dport 7100 reject with tcp reset")
    for _ in range(15):
        push(1), time.sleep(0.2)
    restore.send_signal(signal.SIGCONT), restore.wait()
    nft("delete table ip f")
    time.sleep(5)
    replies = Resp(cluster.gateway(timeout_ms=10_000)).all(("LRANGE", key, 0, -1) for key in LISTS)
    last = said.read_text().splitlines()[-3:]
found = Counter(reply.split()[0] if isinstance(reply, Refused) else len(reply) for reply in replies)
verdict(
    all(isinstance(length, int) and length > 3400 for length in found),
    f"the restore exited with {restore.returncode}, and said {last}; lengths: {dict(found)}",
)
