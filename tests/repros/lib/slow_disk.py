"""A slow disk under etcd."""

import subprocess
import sys
import time


def slow_etcds_syncs(cluster, delay_ms):
    strace = f"strace -qq -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter={delay_ms}ms -p"
    tracers = [
        cluster.spawn(*strace.split(), cluster.pids[node], stderr=subprocess.DEVNULL)
        for node in cluster.etcds
    ]
    time.sleep(2)
    if any(tracer.poll() is not None for tracer in tracers):
        sys.exit("strace cannot slow etcd")
