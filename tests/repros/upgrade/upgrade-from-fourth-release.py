#!/usr/bin/env python3
# Marks: long
"""A cluster of 285443c9, the first build that was called 0.4.0, keeps its data by the changelog's steps.

Its programs do not run beside this release's. So the games, the keepers and the archivers all stop, and start
again as this release, while the memory servers and etcd go on. Later a home dies, and then the power is cut,
and the keys come back from the archive and from the old release's backup.
"""

import os

from lib import harness
from lib.archived import ARCHIVERS
from lib.earlier import programs_of
from lib.harness import isolate_with_package, verdict
from lib.shop import Shop
from lib.upgrade import install, restart

OLD, NEW = programs_of("285443c9", "TESSERA_FOURTH_RELEASE_BIN"), harness.BIN
isolate_with_package()
del os.environ["LD_LIBRARY_PATH"]  # Each release has its own library.

harness.BIN = OLD
with Shop(shards=4) as shop:
    shop.open()
    for _ in range(3):
        shop.start_game()
    shop.await_orders("the start", 30)
    shop.must("backup", shop.dir / "old.backup")
    shop.await_orders("the backup", 30)

    shop.stop_games()
    for node in *shop.keepers, *ARCHIVERS:
        shop.processes[node].terminate()
        shop.processes[node].wait()
    install(shop, NEW)
    for node in *ARCHIVERS, *shop.keepers:
        shop.boot(node)
    shop.wait_whole(60)
    shop.must("backup", shop.dir / "new.backup")
    shop.audit("after the upgrade")

    shop.start_game()
    shop.await_orders("the upgrade", 30)
    restart(shop, shop.node_at(shop.home()))
    shop.wait_whole(60)
    shop.await_orders("the death of a home")
    shop.audit("after the death of a home")
    shop.audit_after_a_power_cut(shop.dir / "old.backup")
    orders = shop.orders()
verdict(not shop.wrong, f"{len(shop.wrong)} faults in {orders} purchases and as many trades {shop.wrong[:3]}")
