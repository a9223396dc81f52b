#!/usr/bin/env python3
"""A gateway stays within --buffer-memory and 64 KiB a connection, while scripts change many keys.

Each of 30 connections repeats a script that changes a byte in each of its own 64 values of 60 kB. The control
changes the same values with one script each.
"""
import collections
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import peak_mib
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
CLIENTS, BUFFER_MIB = 30, 160
SCRIPT = "for i,k in ipairs(KEYS) do redis.call('SETRANGE',k,60000,'x') end return 'ok'"
with Cluster(memory="2GiB", shards=2) as cluster:
    port = cluster.gateway(threads=1, buffer_memory=f"{BUFFER_MIB}MiB")
    gateway, end, answers = cluster.children[-1], time.time() + 5, collections.Counter()

    def play(n):
        store, keys = Resp(port), [f"{n}:{k}" for k in range(64)]
        store("CLIENT", "NO-RESEND", "ON")
        while time.time() < end:
            for some in ([key] for key in keys) if CONTROL else [keys]:
                answers[store("EVAL", SCRIPT, len(some), *some)[:11]] += 1

    list(ThreadPoolExecutor(CLIENTS).map(play, range(CLIENTS)))
    peak, limit = peak_mib(gateway), BUFFER_MIB + CLIENTS // 16
verdict(peak <= limit, f"the gateway took {peak} MiB, and may take {limit}; it answered {dict(answers)}")
