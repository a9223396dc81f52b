"""Times the Python package on the cluster of $TESSERA_CONFIG, as api_speed.cpp does C and C++."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

import tessera


async def finish(client: Any, started: Any) -> None:
    if type(client) is tessera.AsyncClient:
        await started
    elif type(client) is tessera.PolledClient:
        client.poll(None)[0].result()


async def measure(client: Any, start: Callable[[], Any], batch: int = 1) -> None:
    began, cpu_start, operations = time.perf_counter(), time.process_time(), 0
    while time.perf_counter() - began < 1:
        await finish(client, start())
        operations += batch
    wall, cpu = time.perf_counter() - began, time.process_time() - cpu_start
    print(f" {wall * 1e6 / operations:8.1f} ({cpu * 1e6 / operations:6.1f})", end="")


async def print_rows(client: Any) -> None:
    for size in (16, 1200, 1 << 20):
        value = bytes(size)
        pairs = {b"speed:%d" % i: value for i in range(256 if size < 4096 else 8)}
        two = list(pairs)[:2]
        print(f"{type(client).__name__:13} {size:8}", end="")
        await measure(client, lambda: client.put(b"speed:0", value))
        await measure(client, lambda: client.get(b"speed:0"))
        await measure(client, lambda: client.multi_put(pairs), len(pairs))
        await measure(client, lambda: client.multi_get(pairs), len(pairs))
        await measure(client, lambda: client.commit(tessera.Step.put(key, value) for key in two))
        await measure(client, lambda: client.snapshot(two))
        await measure(client, lambda: client.transact(two, lambda _: [value, value]))
        print()
    print("  lease, add, sum     ", end="")
    await measure(client, lambda: client.acquire_lease("speed:lease", "me", 1))
    await measure(client, lambda: client.add_to_counter("speed:sum"))
    await measure(client, lambda: client.get_counter("speed:sum"))
    for members in (100, 10_000):
        board = f"speed:board:{members}"
        words = [word for member in range(members) for word in (member, member)]
        await finish(client, client.command("zadd", board, *words))
        print(f"\n  zincrby, zrank {members:5}", end="")
        await measure(client, lambda: client.command("zincrby", board, 1, 7))
        await measure(client, lambda: client.command("zrank", board, 7))
    print()
    client.close()


async def main() -> None:
    columns = "one put,one get,batched puts,batched gets,commit of 2,snapshot of 2,function of 2"
    print("us (CPU us)      bytes" + "".join(f"{column:>18}" for column in columns.split(",")))
    kinds: list[Any] = [tessera.Client, tessera.PolledClient, tessera.AsyncClient]
    for kind in kinds:
        await print_rows(kind(value_cache_bytes=0))


asyncio.run(main())
