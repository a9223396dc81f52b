#!/usr/bin/env python3
"""While nothing is folded, puts go on until the log is full.

docs/promises.md, on every keeper being down. Folding is paused, and 75 MB of 20 KB values go to a log of
256 MiB. About one load in eight fails, so that is done up to 20 times. In the control folding goes on.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict
from lib.membership import census, must, tally

isolate()
for loads in range(1, 21):
    with Cluster(shards=1, memory="2GiB", log_size="256MiB") as cluster:
        must(cluster, "tune", fold_paused=0 if CONTROL else 1)
        letters = census(cluster, "put", "k", 3750, 20_000)
    if set(letters) != {"="}:
        break
verdict(set(letters) == {"="}, f"load {loads}: {tally(letters)}")
