#!/usr/bin/env python3
# Marks: open
"""Celery's `delay().get()` returns each result that its worker has stored, also through the short failover of
one server.

Twelve callers wait for tasks while one home after another is paused and dropped. No caller gets an error
reply. It is a race, so a run can pass by chance. In the control nothing fails.
"""

import json
import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

TASKS = """
import json, os, time
from celery import Celery, exceptions
url = f"redis://127.0.0.1:{os.environ['PORT']}/0"
app = Celery("tasks", broker=url, backend=url)
@app.task(name="grant")
def grant():
    return 1
if __name__ == "__main__":
    end, heard, unheard = time.time() + 60, 0, 0
    while time.time() < end:
        result = grant.delay()
        try:
            heard += result.get(timeout=12)
        except exceptions.TimeoutError:
            unheard += b"SUCCESS" in (app.backend.client.get(app.backend.get_key_for_task(result.id)) or b"")
        time.sleep(0.1)
    print(json.dumps([heard, unheard]))
"""
isolate()
with Cluster(memory="256MiB", shards=8, homes=4) as cluster:
    (cluster.dir / "tasks.py").write_text(TASKS)

    def python(port, *words, **options):
        env = dict(cluster.env, PORT=str(port), C_FORCE_ROOT="1")
        return cluster.spawn(sys.executable, "-B", *words, cwd=cluster.dir, env=env, **options)

    ours, theirs = cluster.gateway(threads=2), cluster.gateway(threads=2)
    worker = python(
        theirs,
        *"-m celery -q -A tasks worker -c 12 --without-gossip --without-mingle".split(),
        stderr=subprocess.DEVNULL,
    )
    time.sleep(5)
    callers = [python(ours, "tasks.py", stdout=subprocess.PIPE) for _ in range(12)]
    time.sleep(6)
    end, turn = time.monotonic() + 52, 0
    while not CONTROL and time.monotonic() < end:
        home = cluster.node_at(cluster.status()["shards"][(turn := turn + 1) % 8]["home"])
        cluster.signal(home, signal.SIGSTOP), time.sleep(1), cluster.signal(home, signal.SIGCONT)
        cluster.wait_whole()
    heard, unheard = map(sum, zip(*(json.loads(caller.communicate()[0]) for caller in callers)))
    assert worker.poll() is None
verdict(
    not unheard,
    f"through {turn} pauses {heard} results came, and {unheard} that had been stored did not come within"
    " 12 s",
)
