#!/usr/bin/env python3
# Marks: open
"""A gateway stays within --buffer-memory while its clients read large collections.

There is no fault. A cluster holds 240 MB in 60 hashes. A new gateway with 160 MiB of --buffer-memory and two
threads has two connections, which each read every hash with HSCAN, one command at a time. No reply has more
than 300 KB. Each thread keeps up to 256 MiB of pages, which --buffer-memory does not cover. In the control
the same bytes are in strings, which the connections GET.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.gateway import peak_mib
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, value_of, verdict

HASHES, BATCHES, FIELDS, SIZE, LIMIT_MIB = 60, 20, 200, 1000, 160

isolate()


def load(port, name):
    loader = Resp(port)
    for batch in range(BATCHES):
        pairs = [(f"{batch}:{n}", value_of(name, n, SIZE)) for n in range(FIELDS)]
        if CONTROL:
            command = ("SET", f"{name}:{batch}", b"".join(value for _, value in pairs))
        else:
            command = ("HSET", name, *(word for pair in pairs for word in pair))
        until(lambda: not isinstance(loader(*command), Refused), 30, "a batch is stored")


def read(reader, name):
    if CONTROL:
        return sum(len(reader("GET", f"{name}:{batch}")) for batch in range(BATCHES))
    cursor, total = 0, 0
    while cursor != b"0":
        cursor, words = reader("HSCAN", name, cursor)
        total += sum(map(len, words[1::2]))
    return total


with Cluster(memory="512MiB", silence_ms=3000) as cluster:
    names = [f"guild:{n}" for n in range(HASHES)]
    port = cluster.gateway(timeout_ms=10_000)
    list(ThreadPoolExecutor(4).map(lambda name: load(port, name), names))
    port = cluster.gateway(threads=2, buffer_memory=f"{LIMIT_MIB}MiB", timeout_ms=10_000)
    gateway, readers = cluster.children[-1], [Resp(port), Resp(port)]
    read_mb = sum(read(reader, name) for name in names for reader in readers) // 10**6
    peak = peak_mib(gateway)
verdict(
    peak <= LIMIT_MIB, f"two connections read {read_mb} MB, and took the gateway to {peak} MiB of {LIMIT_MIB}"
)
