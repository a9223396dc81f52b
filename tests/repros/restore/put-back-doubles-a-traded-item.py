#!/usr/bin/env python3
# Marks: test
"""`restore --at` does not undo half of a transaction unasked, just as the restore after a loss does not.

Items: L59 and P38. Ann sells her sword to Bo in one transaction. The operator puts Ann back, with the command
of docs/archive.md and no --allow-torn. A refusal would be right. The control chooses the keys of both
players.
"""

import time

from lib.archived import ARCHIVERS, Archived
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()


class Retaining(Archived):
    def command(self, *words, **flags):
        return super().command(*words, **flags | ({"retain_hours": 1} if words[0] == "archiver" else {}))


with Retaining(shards=2) as cluster:
    cluster.archive("inv:")
    with cluster.client() as client:
        client.put("inv:ann:sword", "sharp"), client.sync("inv:ann:sword"), time.sleep(4)
        then = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2)
        assert client.commit(
            [tessera.Step.delete("inv:ann:sword"), tessera.Step.put("inv:bo:sword", "sharp")]
        )
        client.sync("inv:bo:sword"), time.sleep(2)
        done = cluster.run(
            "restore", *ARCHIVERS.values(), at=then, prefix="inv:" if CONTROL else "inv:ann:", overwrite=True
        )
        owners = sorted(entry.key.decode() for entry in client.scan("inv:"))
said = (done.stdout + done.stderr).decode().strip()
assert done.returncode == 0 or "transaction" in said, said
verdict(
    len(owners) == 1, f"the restore exited with {done.returncode} and said {said!r}; the sword is in {owners}"
)
