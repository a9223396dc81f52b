#!/usr/bin/env python3
"""With seven of nine servers' clocks right, no key expires early, also if the two wrong ones share a group.

promises.md §2 ("Most wall clocks are about right. Their median decides") and api.md (the cluster's time "is
the median of the clocks of the memory servers"). A client that went by the one group that it had used would
write that group's time to the horizon.

In the control the two wrong clocks, 10 minutes ahead, are in different groups.
"""

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import WrongMachines

isolate()
with WrongMachines({"memd-0", "memd-3" if CONTROL else "memd-1"}) as cluster:
    store, keys = Resp(cluster.gateway(threads=1)), [f"session:{n}" for n in range(60)]
    store("MGET", *keys)
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    assert store("MGET", *keys) == [b"owner"] * 60 and max(store.all(("TTL", key) for key in keys)) <= 300
    for key in keys[:20]:
        cluster.run("get", key)
    gone = store("MGET", *keys).count(None)
verdict(not gone, f"after 20 runs of `tessera get`, {gone} of 60 keys with 5 minutes to live are gone")
