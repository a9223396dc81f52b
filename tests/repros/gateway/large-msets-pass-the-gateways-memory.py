#!/usr/bin/env python3
# Marks: open
"""A gateway stays within --buffer-memory and 64 KiB a connection, while clients send large MSETs.

Each of 30 connections repeats an MSET of its own 64 values of 60 kB. The library copies their old and new
values into intents, and nobody counts those. The control stores the same values with one SET each.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
CLIENTS, BUFFER_MIB, VALUE = 30, 144, "x" * 60_000
with Cluster(memory="2GiB", shards=2) as cluster:
    port = cluster.gateway(threads=2, buffer_memory=f"{BUFFER_MIB}MiB")
    gateway, end = cluster.children[-1], time.time() + 5

    def save(n):
        store, pairs, stored = Resp(port), [(f"{n}:{k}", VALUE) for k in range(64)], 0
        commands = [("SET", *pair) for pair in pairs] if CONTROL else [("MSET", *sum(pairs, ()))]
        while time.time() < end:
            stored += sum(store(*command) == "OK" for command in commands)
        return stored

    stored = sum(ThreadPoolExecutor(CLIENTS).map(save, range(CLIENTS)))
    peak, limit = peak_mib(gateway), BUFFER_MIB + CLIENTS // 16
verdict(stored > 0 and peak <= limit, f"the gateway took {peak} MiB of {limit}, for {stored} writes")
