#!/usr/bin/env python3
"""With two of five etcd members hung, the commands use the three that still have a quorum.

Promises O5, O22 and O25. The hung ones are the first two in the configuration file. In the control they
are the last two. On 7f6d071, each command starts at the first member (src/keeper/etcd_client.h:49),
waits 1 s for each (src/keeper/etcd_client.cpp:75), and stops trying after 1.5 s (:110). So running it
again never helps.
"""

import signal
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

isolate()
with ByHand(etcds=5) as cluster:
    for member in cluster.etcds[3:] if CONTROL else cluster.etcds[:2]:
        cluster.signal(member, signal.SIGSTOP)
    until(
        lambda: subprocess.run(
            [
                "etcdctl",
                "--endpoints",
                cluster.ips["etcd-2"] + ":2379",
                "--command-timeout=1s",
                "put",
                "other",
                "1",
            ],
            capture_output=True,
        ).returncode
        == 0,
        20,
        "the rest of etcd commits",
    )
    time.sleep(4)
    home = cluster.home()
    failed = [
        words[0]
        for words in (["tune", "--garbage-percent", 25], ["ok-to-stop", home], ["drain", "--undo", home]) * 2
        if cluster.run(*words).returncode
    ]
    denied = b"A FAILOVER MAY WAIT" in cluster.run("status").stdout
    waited = cluster.failover_seconds(15)
verdict(
    not failed and not denied,
    (
        f"{len(failed)} of 6 commands fail, and status"
        f" {'says that a failover may wait' if denied else 'is content'}; a failover then takes"
        f" {waited or 15:.1f} s"
    ),
)
