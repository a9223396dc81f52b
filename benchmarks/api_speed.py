"""Times the Python package on the cluster of $TESSERA_CONFIG, as api_speed.cpp does C and C++."""

import time
from collections.abc import Callable

import tessera


def measure(run: Callable[[], object], batch: int = 1) -> str:
    start, cpu_start, operations = time.perf_counter(), time.process_time(), 0
    while time.perf_counter() - start < 1:
        run()
        operations += batch
    wall, cpu = time.perf_counter() - start, time.process_time() - cpu_start
    return f" {wall * 1e6 / operations:8.1f} ({cpu * 1e6 / operations:6.1f})"


print("us (CPU us)      bytes           one put           one get      batched puts      batched gets")
with tessera.Client(value_cache_bytes=0) as client:
    for size in (16, 1200, 1 << 20):
        value = bytes(size)
        pairs = {b"speed:%d" % i: value for i in range(256 if size < 4096 else 8)}
        print(
            f"{'Python':13} {size:8}"
            + measure(lambda: client.put(b"speed:0", value))
            + measure(lambda: client.get(b"speed:0"))
            + measure(lambda: client.multi_put(pairs), len(pairs))
            + measure(lambda: client.multi_get(pairs), len(pairs))
        )
