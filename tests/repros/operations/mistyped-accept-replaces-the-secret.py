#!/usr/bin/env python3
# Marks: open
"""Step 1 of a change of secret fails no request, or its file is refused (docs/security.md).

The operator adds `accept NEW` to the servers' file, with a tab after the word. (An indented line, `Accept`,
a byte order mark, or a first line that has no end of its own do the same.) The running servers take the whole
text as their one secret, and cut every client and keeper. The control has a space.
"""

import os
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
with ByHand(shards=2) as cluster:
    # The games have a file of their own, which the step has not reached yet.
    (games := cluster.dir / "games").mkdir()
    for name in "secret", "cluster.toml":
        (games / name).write_text((cluster.dir / name).read_text())
    client, failures = tessera.Client(games / "cluster.toml"), []
    client.put("gold:ann", "1")
    blank = " " if CONTROL else "\t"
    (cluster.dir / "secret").write_text(f"{cluster.secret}\naccept{blank}{os.urandom(32).hex()}\n")
    for _ in range(8):
        time.sleep(0.5)
        try:
            client.put("gold:ann", "2", timeout=2)
        except tessera.Error as error:
            failures.append(str(error))
    (cluster.dir / "secret").write_text(cluster.secret)
    cluster.wait_whole(60)
    gold = client.get("gold:ann")
verdict(
    not failures,
    f"{len(failures)} of 8 puts failed {failures[-1:]}; with the old file back, the key has {gold}",
)
