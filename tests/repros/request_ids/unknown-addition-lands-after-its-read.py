#!/usr/bin/env python3
"""An addition that ended as unknown never takes effect after its client's next read of the counter.

Items: C11, L30 and P14. The client's network fails for 4 s, a few polls into an addition of 100, which passes
its deadline. Once it is back, the client reads the counter twice, and adds 1. The sum must have grown by
exactly 1. In the control the network does not fail.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate_with_package, verdict

tessera = isolate_with_package()
CUT = "table ip cut { chain out { type filter hook output priority 0; tcp dport 7100 drop; }; }"
late, unknown = [], 0


def wait(pending):
    while not client.poll(wait=None):
        pass
    return pending.result()


with ByHand(shards=1, apart=True) as cluster, tessera.PolledClient(cluster.dir / "cluster.toml") as client:
    add, get = client.add_to_counter, client.get_counter
    for n in range(4):
        wait(add(name := f"sales:{n}", 0))
        pending, ended = add(name, 100, timeout=4), []
        for _ in range(1 + n % 4):
            ended += client.poll(wait=0)
            time.sleep(0.01)
        subprocess.run(["nft", "table ip cut {}" if CONTROL else CUT], check=True)
        try:
            pending.result() if ended else wait(pending)
        except tessera.OutcomeUnknown:
            unknown += 1
        except tessera.Error:
            pass
        subprocess.run(["nft", "delete table ip cut"], check=True)
        wait(get(name)), time.sleep(2)
        before = wait(get(name))
        wait(add(name, 1))
        if (after := wait(get(name))) != before + 1:
            late.append((before, after))
assert unknown or CONTROL
verdict(
    not late,
    f"{len(late)} of {unknown} unknown additions landed after two reads; before and after adding 1:"
    f" {late[:3]}",
)
