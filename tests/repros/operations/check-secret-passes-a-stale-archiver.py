#!/usr/bin/env python3
"""`check-secret` names each server or archiver that is behind in a change of secret (docs/security.md).

Each machine has its own secret file. Those of the archivers and of one memory server get step 1, and then
miss steps 2 and 3. In the control they get every step. The operator goes on only if `check-secret` exits with
0.
"""

import os
import time

from lib.archived import Archived
from lib.harness import CONTROL, isolate, verdict


class Machines(Archived):
    def spawn(self, *words, **options):
        """Gives those machines files of their own."""
        if "archiver" in words or "127.0.1.1:7100" in words:
            own = self.dir / "other-machine"
            if not own.exists():
                own.mkdir()
                (own / "secret").write_text(self.secret)
                (own / "cluster.toml").write_text((self.dir / "cluster.toml").read_text())
            shared = self.dir / "secret", self.dir / "cluster.toml"
            words = [own / word.name if word in shared else word for word in words]
        return super().spawn(*words, **options)


isolate()
with Machines(shards=2) as cluster:
    cluster.archive("inventory:")
    old, new = cluster.secret, os.urandom(32).hex()
    for step, text in enumerate((f"{old}\naccept {new}\n", f"{new}\naccept {old}\n", new), 1):
        (cluster.dir / "secret").write_text(text)
        if step == 1 or CONTROL:
            (cluster.dir / "other-machine/secret").write_text(text)
        done = cluster.run("check-secret")
        if done.returncode:
            verdict(not CONTROL and step > 1, f"check-secret stops at step {step}: {done.stderr[-200:]}")
    cluster.must("put", "inventory:ann", "sword", "--sync")

    # Does the old secret still open that server?
    (cluster.dir / "old-secret").write_text(old)
    (cluster.dir / "old.toml").write_text(
        'secret_file = "old-secret"\n[[server]]\naddress = "127.0.1.1:7100"\n'
    )
    is_open = (
        b"127.0.1.1:7100: wrong secret" not in cluster.run("status", config=cluster.dir / "old.toml").stderr
    )

    time.sleep(6)
    cluster.cut_power()
    log, end = cluster.dir / "archivers.log", time.monotonic() + 40
    while "serves again" not in log.read_text() and time.monotonic() < end:
        time.sleep(0.2)
    said = log.read_text().splitlines()[-1]
    is_back = cluster.run("get", "inventory:ann", timeout_ms=3000).stdout == b"sword"
verdict(
    CONTROL and is_back and not is_open,
    f"check-secret passed all three steps; the old secret {'still opens a' if is_open else 'opens no'}"
    " server; after a"
    f" power cut the synced key is {'back' if is_back else 'not back'}, and an archiver says: {said}",
)
