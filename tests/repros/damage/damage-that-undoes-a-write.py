#!/usr/bin/env python3
"""Damage to several bytes of a key's index entry on its home never makes a get answer "absent".

A slot has room for only nine bits of check, so 1 in 512 of such changes passes those. These flip six bits of
the fingerprint, a multiple of the check's divisor. The control flips five, which pass only its CRC-8.
"""

import os

from lib.damage import index_entries
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()  # So that it may write to the servers' memory.
FINGERPRINT_AT, DIVISOR = 8, 0x11D if CONTROL else 0x327
ORDERS = "little", "big"

with Cluster(memory="256MiB", shards=1) as cluster:
    memory, entries = index_entries(cluster)
    absent = 0
    for at, order in ((at + FINGERPRINT_AT, order) for at in entries for order in ORDERS):
        good = os.pread(memory, 2, at)
        os.pwrite(memory, bad := (int.from_bytes(good, order) ^ DIVISOR).to_bytes(2, order), at)
        absent += cluster.run("get", "sword").returncode == 1
        if os.pread(memory, 2, at) == bad:
            os.pwrite(memory, good, at)
        if absent:
            break
verdict(not absent, "a get said that the key is absent" if absent else "no get said that the key is absent")
