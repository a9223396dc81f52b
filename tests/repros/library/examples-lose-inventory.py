#!/usr/bin/env python3
# Marks: test
"""The purchase and trade examples keep every player's gold and items, or refuse the order, when an item's
name or a trade's id has a space.

Promise: L33. docs/api.md: "A purchase that is never lost or doubled", "A trade across two keys that
survives a crash at any step". Trigger: example_purchase ann "iron helm" 10 order-1, and then any other
purchase; example_trade "trade 1" ... No server fails. Cause: examples/inventory.h:21 writes names
unescaped, and :14 stops silently at the first word that is no number. The next write stores only what
was read before it. examples/purchase.cpp:25 and examples/trade.cpp:33 put the caller's text there
unchecked.
"""

import re
import subprocess

from lib.harness import CHECKOUT, CONTROL, Cluster, verdict

SPACE = "-" if CONTROL else " "
with Cluster(memory="256MiB") as cluster:
    purchase, trade = (cluster.build(CHECKOUT / f"examples/{name}.cpp") for name in ("purchase", "trade"))

    def run(*words):
        done = subprocess.run(words, env=cluster.env, capture_output=True, text=True)
        print(f"{list(words[1:])} -> {done.returncode} {(done.stdout + done.stderr).strip()}")
        return done.returncode

    def show(player):
        value = cluster.run("get", "player:" + player).stdout.decode()
        print(f"  {player}: {value}")
        return value

    cluster.run("put", "player:ann", "gold 100 shield 1 sword 3")
    bought = run(purchase, "ann", f"iron{SPACE}helm", "10", "order-1") == 0
    show("ann")
    run(purchase, "ann", "bow", "10", "order-2")
    ann = show("ann")
    missing = [item for item in ["shield 1", "sword 3"] + [f"iron{SPACE}helm 1"] * bought if item not in ann]

    cluster.run("put", "player:bo", "gold 500 sword 3")
    cluster.run("put", "player:cy", "shield 1")
    run(trade, f"trade{SPACE}1", "bo", "sword", "cy", "shield")
    swords = sum(map(int, re.findall(r"sword (\d+)", show("bo") + " " + show("cy"))))
    missing += [f"{3 - swords} of the traders' 3 swords"] * (swords != 3)
verdict(not missing, f"gone from the inventories: {', '.join(missing) or 'nothing'}")
