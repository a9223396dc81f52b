#!/usr/bin/env python3
"""The backup of a cluster that was filled until it refused fits into an empty cluster of the same shape."""

import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, Resp, verdict

SHAPE = dict(servers=6, memory="192MiB", shards=4)
ROUNDS = 10  # Where a cluster fills up varies from run to run.


def one_round(_):
    with tempfile.TemporaryDirectory(prefix="repro-") as folder:
        with Cluster(**SHAPE) as cluster:
            store, keys = Resp(cluster.gateway()), 0
            while (
                not (CONTROL and keys == 500)
                and (reply := store("SET", f"k{keys}", os.urandom(200_000))) == "OK"
            ):
                keys += 1
            if not CONTROL and not reply.startswith("OOM"):
                sys.exit(f"it did not fill: {reply}")
            cluster.run("backup", f"{folder}/file").check_returncode()
        with Cluster(**SHAPE) as cluster:
            print(f"{keys} keys; restore exited {cluster.run('restore', f'{folder}/file').returncode}")
            return keys, keys - Resp(cluster.gateway()).all(
                (("EXISTS", f"k{n}") for n in range(keys)), depth=20
            ).count(1)


with ThreadPoolExecutor(4) as pool:
    total, missing = zip(*pool.map(one_round, range(ROUNDS)))
verdict(
    not any(missing),
    f"{sum(missing)} of {sum(total)} keys did not fit back, in {sum(map(bool, missing))} of {ROUNDS} rounds",
)
