#!/usr/bin/env python3
# Marks: open
"""Once a connection has closed, later reads of its write's keys are held back, as later writes are.

A client gives up on a script after 20 ms, closes, and reads the key on another connection of the same
gateway. If it sees nothing, the script must never apply. The script takes about 0.1 s. The control has one
thread, which sees the close first.
"""
import time
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    port, seen = cluster.gateway(threads=1 if CONTROL else 2), {}
    for n in range(10):
        writer, reader = Resp(port), Resp(port)
        writer("CLIENT", "NO-RESEND", "ON"), reader("PING")
        writer.socket.sendall(b"EVAL \"for i=1,1e7 do end return redis.call('INCR',KEYS[1])\" 1 k%d\r\n" % n)
        time.sleep(0.02)
        writer.replies.close(), writer.socket.close()
        seen[n] = reader("GET", f"k{n}")
        time.sleep(0.5)
    late = sum(value is None and reader("GET", f"k{n}") == b"1" for n, value in seen.items())
verdict(late == 0, f"{late} of 10 abandoned scripts took effect after their key had been read as absent")
