#!/usr/bin/env python3
"""While most clocks are right, no key expires early, in whatever order the servers answer a new client.

promises.md §2 ("Most wall clocks are about right. Their median decides") and api.md ("One wrong clock
therefore changes nothing"). `ClusterClock::take_median` (src/verbs/cluster_clock.cpp) takes the median of
the servers that have answered so far, with a vote for each process and not for each machine, and a
request goes ahead once a quorum has answered. So a minority of wrong clocks wins if the others are 0.25 s
late. One get then writes that time to the horizon (src/client/read/expiry.cpp), and every key with under
10 minutes to live is absent for everybody, new ones too. The control has the same clocks, and no server
is late.
"""

import signal
import subprocess
import time
import uuid

from lib.harness import CONTROL, isolate, verdict
from lib.racked import Racked
from lib.wrong_clock import SHIM


class Machines(Racked):
    """Each rack is a machine, with a boot id of its own. Those in `wrong` are 10 minutes ahead."""

    def __init__(self, wrong, **flags):
        super().__init__(shards=1, **flags)
        self.wrong = wrong

    def boot(self, node, members=None):
        if node in self.rack:
            boot_id, shim = self.dir / f"boot-{self.rack[node]}", self.dir / "shim.so"
            if not boot_id.exists():
                boot_id.write_text(f"{uuid.uuid4()}\n")
            if not shim.exists():
                words = ["cc", "-shared", "-fPIC", "-DAHEAD=600", "-xc", "-", "-o", shim]
                subprocess.run(words, input=SHIM, check=True)
            show = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
            clock = ("env", f"LD_PRELOAD={shim}") if self.rack[node] in self.wrong else ()
            self.inside[node] = ("unshare", "-m", "sh", "-c", show, boot_id, *clock)
        super().boot(node, members)


def harm(late_ones, **shape):
    with Machines(**shape) as cluster:
        keys = [f"session:{n}" for n in range(20)]
        for key in keys:
            cluster.run("put", key, "owner", ttl="5m").check_returncode()
        shard = cluster.status()["shards"][0]
        copies = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
        late = [s for s in cluster.servers if s not in copies and cluster.rack[s] not in cluster.wrong]
        if len(late) < late_ones:
            return harm(late_ones, **shape)  # The shard lies elsewhere.
        late = [] if CONTROL else late[:late_ones]
        for server in late:
            cluster.processes[server].send_signal(signal.SIGSTOP)
        get = cluster.spawn(*cluster.command("get", keys[0]), stdout=subprocess.DEVNULL)
        time.sleep(0.25)
        for server in late:
            cluster.processes[server].send_signal(signal.SIGCONT)
        get.wait(), time.sleep(1)
        gone = sum(cluster.run("get", key).returncode == 1 for key in keys)
        cluster.run("put", "lock", "owner", ttl="5m").check_returncode()
        taken = cluster.run("put", "lock", "rival", if_absent=True).returncode == 0
        print(shape, f"{gone} of 20 keys with 5 minutes to live are gone; a rival took a fresh lock: {taken}")
        return gone + taken


isolate()
one = harm(3, racks="aabbcc", code="2+1", wrong="a")
two = harm(2, racks="abcde", code="4+1", wrong="ab")
verdict(not one and not two, f"wrong answers with one wrong machine of three: {one}; with two of five: {two}")
