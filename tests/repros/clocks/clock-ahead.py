#!/usr/bin/env python3
# Marks: test
"""A machine whose clock is ahead deletes no live key, takes no other client's lock, repeats no request id
and makes no backup that silently lacks keys.
"""

import subprocess

from lib.harness import CONTROL, Cluster, Resp, verdict

# It shifts the clock of one process.
SHIM = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += AHEAD;
  return result;
}"""


def ahead(seconds, *words, **flags):
    """Runs a command on that machine, which is free to refuse it."""
    shim = cluster.dir / f"ahead-{seconds}.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DAHEAD={0 if CONTROL else seconds}", "-xc", "-", "-o", shim],
        input=SHIM,
        check=True,
    )
    return subprocess.run(
        cluster.command(*words, **flags), env=dict(cluster.env, LD_PRELOAD=shim), capture_output=True
    )


keys, faults = [f"login:{n}" for n in range(5000)], []
with Cluster(memory="256MiB") as cluster:
    store = Resp(cluster.gateway())

    def missing():
        return sum(got != key.encode() for key, got in zip(keys, store.all(("GET", k) for k in keys)))

    cluster.run("incr", "gold", 50, request_id="order-1").check_returncode()
    ahead(16 * 60, "incr", "gold", 50, request_id="order-1")
    if store("GET", "gold") != b"50":
        faults.append("a request id applied twice")

    cluster.run("put", "lock", "owner", ttl="10m").check_returncode()
    ahead(16 * 60, "get", "lock")
    ahead(16 * 60, "put", "lock", "other", if_absent=True, ttl="10m")
    if store("GET", "lock") != b"owner":
        faults.append("another client's lock deleted")

    store.all(("SET", k, k, "EX", 3600) for k in keys)
    backup = ahead(2 * 3600, "backup", cluster.dir / "file")
    if gone := missing():
        faults.append(f"{gone} of {len(keys)} one-hour logins deleted by a backup")
    if backup.returncode == 0:
        store("FLUSHALL")
        cluster.run("restore", cluster.dir / "file", overwrite=True)
        if gone := missing():
            faults.append(f"{gone} not in that backup, which exited 0")
verdict(not faults, f"{len(faults)} of 4 harms: {'; '.join(faults) or 'none'}")
