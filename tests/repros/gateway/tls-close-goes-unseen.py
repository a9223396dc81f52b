#!/usr/bin/env python3
"""A client that closes its TLS connection has left, as one that closes a plain one has.

asyncio ends TLS with a close_notify, and keeps TCP open until the peer answers. redis-py's asyncio client
times out while the gateway is paused, or the servers are. In the control there is no TLS.
"""
import asyncio
import os
import signal
import subprocess

import redis.asyncio
from lib.gateway import pause
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

isolate()


def client(**options):
    tls = {} if CONTROL else {"ssl": True, "ssl_cert_reqs": "none"}
    return redis.asyncio.Redis(host="127.0.0.1", port=7001, **tls, **options)


def resume(pids):
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


async def told(call):
    try:
        return await call
    except (redis.RedisError, asyncio.TimeoutError) as error:
        return repr(error)[:60]


async def pop(key):
    worker = client(socket_timeout=0.5)
    await worker.ping()
    pause(gateway.pid)
    reply = await told(worker.blpop(key, 0))
    await asyncio.sleep(0.2)
    other("RPUSH", key, "job")
    resume([gateway.pid])
    await asyncio.sleep(0.5)
    print("pop:", reply, "; jobs left:", left := other("LLEN", key))
    return left == 1


async def credit(key, pids):
    game = client(socket_timeout=1, retry_on_timeout=True, retry=Retry(NoBackoff(), 1))
    await game.ping()
    pause(*pids)
    asyncio.get_running_loop().call_later(1.3, resume, pids)
    reply = await told(game.incrby(key, 50))
    await asyncio.sleep(1.5)
    print(key, reply, "; gold:", gold := other("GET", key))
    return int(gold or 0) <= 50


async def main():
    servers = [pid for name, pid in cluster.pids.items() if name.startswith(("keeper", "memd"))]
    results = {"pop": [await pop(f"jobs{n}") for n in range(3)]}
    results["paused gateway"] = [await credit(f"gateway{n}", [gateway.pid]) for n in range(3)]
    results["paused servers"] = [await credit(f"servers{n}", servers) for n in range(3)]
    return results


with Cluster(memory="256MiB", shards=1, silence_ms=5000) as cluster:
    other = Resp(cluster.gateway(threads=1))
    cert, key = cluster.dir / "cert", cluster.dir / "key"
    subprocess.run(
        [
            "/usr/bin/openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=x",
            "-out",
            cert,
            "-keyout",
            key,
        ],
        check=True,
        capture_output=True,
    )
    tls = {} if CONTROL else {"tls_cert_file": cert, "tls_key_file": key}
    gateway = cluster.start("gateway", port=7001, threads=2, timeout_ms=10000, stdout=subprocess.PIPE, **tls)
    gateway.stdout.readline()
    results = asyncio.run(main())
verdict(all(map(all, results.values())), f"right: {results}")
