#!/usr/bin/env python3
# Marks: long
"""A restore from the archive brings no deleted key back, also while programs of 0.4.0 are about.

It is `full-refill-undoes-deletes` with a gateway of that release, which spends coupons between accept-loss
and the restore. Refusing those deletes would be right too, if the gateway serves again afterwards. In the
control the gateway is of this release. The first run builds commit 285443c9, which takes minutes.
TESSERA_FOURTH_RELEASE_BIN names the programs of one that is built already.
"""

import re
import time

from lib.earlier import programs_of
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict
from lib.membership import census, lose_two_holders_of_blocks, must

isolate()
old = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN")
SAMPLE, SIZE = 400_000, 30
COUPONS = [f"coupon:{n}" for n in range(200)]

with Cluster(memory="192MiB", fold_age_ms=200, archive=True) as cluster:
    cluster.has_backup = True
    archivers = re.findall(r"archiver  (\S+)", must(cluster, "archive"))
    new = cluster.tessera
    cluster.tessera = new if CONTROL else str(old / "tessera")
    game = Resp(cluster.gateway(timeout_ms=100))
    cluster.tessera = new
    for key in COUPONS:
        until(lambda: game("SET", key, "100 gems") == "OK", 10, "the coupon is stored")
    census(cluster, "put", "k", SAMPLE, SIZE), time.sleep(3)
    status = cluster.status()
    census(cluster, "put", "k", int(0.87 * SAMPLE * status["usable_bytes"] / status["live_bytes"]), SIZE)
    time.sleep(10)  # The indexes settle at their usual load.
    until(lambda: cluster.run("archive").returncode == 0, 60, "the archivers have all keys")
    lose_two_holders_of_blocks(cluster)
    must(cluster, "accept-loss", "--yes", "--timeout-s", 120)
    spent = [key for key in COUPONS if game("DEL", key) == 1]
    must(cluster, "restore", *archivers, "--keep-existing", "--threads", 2)
    until(lambda: set(game.all(("EXISTS", key) for key in COUPONS)) <= {0, 1}, 20, "the gateway serves again")
    back = sum(cluster.run("get", key).returncode == 0 for key in spent)
verdict(back == 0, f"{back} of {len(spent)} deleted keys came back")
