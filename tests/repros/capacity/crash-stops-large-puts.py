#!/usr/bin/env python3
# Marks: open
"""After one server's crash, a nearly empty cluster goes on taking values of the largest size (P4, P28).

Three servers of 1 GiB hold a 2+1 code, and one crashes. In the control none does.
"""

import os
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
stored, failure = 0, ""
with ByHand(servers=3, code="2+1", memory="1GiB") as cluster:
    if not CONTROL:
        cluster.kill(cluster.node_at(cluster.by_duty()[0]))
    time.sleep(10)
    with tessera.Client(cluster.dir / "cluster.toml") as client:
        try:
            while stored < 40:
                client.put(f"replay:{stored}", os.urandom(4 << 20))
                stored += 1
        except tessera.Error as error:
            failure = f", and then: {error}"
    status = cluster.status()
share = status["live_bytes"] / status["usable_bytes"]
verdict(not failure, f"{stored} of 40 values were stored{failure}; status shows {share:.0%} in use")
