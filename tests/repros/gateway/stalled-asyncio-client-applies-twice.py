#!/usr/bin/env python3
"""A write with ONCE is applied once although redis-py's asyncio client stalls past its timeout.

It is on the gateway's machine, and the reply lies unread for a second. On waking, asyncio reads the socket
and fires the timeout in one turn, so the close is no reset. In the control the stall ends before the timeout.
"""
import subprocess

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

GAME = """
import asyncio, sys, time, redis.asyncio
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff
async def main(port, key, stall):
    store = redis.asyncio.Redis(port=int(port), host="127.0.0.1", socket_timeout=0.5,
                                retry_on_timeout=True, retry=Retry(NoBackoff(), 3))
    await store.ping()
    credit = asyncio.create_task(store.execute_command("ONCE", "order-7", "INCRBY", key, 100))
    for _ in range(8):
        await asyncio.sleep(0)
    time.sleep(float(stall))
    try:
        print(await credit)
    except redis.RedisError as error:
        print(error)
asyncio.run(main(*sys.argv[1:]))
"""
isolate()
with Cluster(memory="256MiB", shards=1, silence_ms=3000) as cluster:
    other, gold = Resp(port := cluster.gateway(threads=2)), []
    for game in range(10):
        words = ["/usr/bin/python3", "-c", GAME, *map(str, (port, game, 0.3 if CONTROL else 1))]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        gold.append(int(other("GET", game)))
verdict(set(gold) == {100}, f"one INCRBY 100 in each game gave {gold}")
