#!/usr/bin/env python3
"""A job that gets every reply, never times out and never resends has each of its runs applied.

Each run connects with redis-py's asyncio client (no timeout, no retries), starts one INCR, computes for
300 ms, awaits the reply and closes in order. In the control each run awaits its reply before it computes.
"""
import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

JOB = """
import asyncio, sys, time, redis.asyncio
async def main(port, control):
    store = redis.asyncio.Redis(port=int(port), host="127.0.0.1")
    await store.ping()
    counted = asyncio.create_task(store.incr("matches"))
    for _ in range(8):
        await asyncio.sleep(0)
    if int(control):
        await asyncio.wait([counted])
    time.sleep(0.3)
    try:
        await counted
        print("+", end="")
    except redis.RedisError:
        print("-", end="")
    await store.connection_pool.disconnect()
asyncio.run(main(*sys.argv[1:]))
"""
RUNS = 25
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, start = Resp(port := cluster.gateway(threads=2)), time.monotonic()
    words = ["/usr/bin/python3", "-c", JOB, str(port), str(int(CONTROL))]
    runs = "".join(time.sleep(0.3) or subprocess.check_output(words, text=True) for _ in range(RUNS))
    count, took = int(other("GET", "matches")), time.monotonic() - start
verdict(count == RUNS, f"{count} of {RUNS} runs in {took:.0f} s were applied: {runs}")
