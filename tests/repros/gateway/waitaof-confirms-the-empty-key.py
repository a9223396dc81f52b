#!/usr/bin/env python3
"""WAITAOF gets an error if the last written key is not archived, also if that is the empty key.

A power cut follows. In the control the key has one byte.
"""

from lib.archived import Archived
from lib.harness import CONTROL, Refused, Resp, isolate, verdict

KEY = "x" if CONTROL else ""

isolate()
with Archived(shards=2) as cluster:
    cluster.archive("inv:")
    stored, synced = Resp(cluster.gateway()).all([("SET", KEY, "paid"), ("WAITAOF", 1, 0, 5000)])
    assert stored == "OK"
    if isinstance(synced, Refused):
        verdict(True, synced)
    cluster.cut_power()
    cluster.await_cold_start()
    value = Resp(cluster.gateway())("GET", KEY)
verdict(
    synced[0] == 0 or value == b"paid",
    f"WAITAOF answered {synced}, and after the power cut the key is {value}",
)
