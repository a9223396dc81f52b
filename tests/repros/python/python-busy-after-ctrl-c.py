#!/usr/bin/env python3
"""After Ctrl-C has ended a multi_put, the Python client's next write waits its turn and is made, so a
program can release its lock.

Promise: L16 and C48. docs/api.md, on BUSY: "Poll, and submit again or drop the write. Blocking calls do
that for you." Trigger: Ctrl-C during a multi_put of 60 MB, and a `finally` that deletes the import's
lock. No server fails. Cause: python/tessera/_session.py:80 waits out BUSY only while requests of the
same call are in flight. Those of the interrupted call are still there and fill the shard's allowance,
so the refusal is raised at once.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, verdict

PROGRAM = """
import json, os, random, signal, sys, threading, time, tessera

signal.signal(signal.SIGINT, signal.default_int_handler)
pairs, errors, rounds = [(f"item:{n}", b"x" * 20000) for n in range(3000)], [], 150

def interrupt(first_key):
    with tessera.Client() as watcher:
        while watcher.get(first_key) is None:
            pass
    time.sleep(random.uniform(0, 0.01))
    if sys.argv[1] == "interrupt":
        os.kill(os.getpid(), signal.SIGINT)

for round in range(rounds):
    with tessera.Client() as client:
        client.put("lock:import", "mine")
        watcher = threading.Thread(target=interrupt, args=[f"begun:{round}"])
        try:
            watcher.start()
            client.multi_put([(f"begun:{round}", "1"), *pairs])
            watcher.join()
        except KeyboardInterrupt:
            pass
        finally:
            try:
                client.delete("lock:import")
            except tessera.Error as error:
                errors.append(str(error))
    if len(errors) == 3:
        break
print(json.dumps([errors, round + 1]))
"""
with Cluster(memory="512MiB") as cluster:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    errors, rounds = cluster.output(sys.executable, "-c", PROGRAM, "wait" if CONTROL else "interrupt")
print(*set(errors), sep="\n")
verdict(not errors, f"the delete was refused in {len(errors)} of {rounds} rounds")
