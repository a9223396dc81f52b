#!/usr/bin/env python3
"""Machines that each run add-server as they boot are all added, also when they boot together."""

from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, verdict

with Cluster(memory="256MiB") as cluster:
    new = [cluster.extra_server()[1] for _ in range(48)]
    results = list(
        ThreadPoolExecutor(1 if CONTROL else len(new)).map(
            lambda a: cluster.run("add-server", a, no_wait=True), new
        )
    )
failed = [r for r in results if r.returncode]
verdict(
    not failed,
    f"{len(failed)} of {len(new)} failed: { {(r.returncode, r.stderr.decode().strip()) for r in failed} }",
)
