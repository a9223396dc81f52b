#!/usr/bin/env python3
"""A closed connection's write lands before its client's next one, although the client gives up on that too.

Both threads are busy with scripts, and the two APPENDs are sent and given up 1 ms apart. In the control
they are 15 ms apart.
"""
import collections
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB") as cluster:
    port, values = cluster.gateway(threads=2), collections.Counter()
    for n in range(100):
        busy, writers = [Resp(port) for _ in range(2)], [Resp(port) for _ in range(2)]
        for each in busy + writers:
            each("CLIENT", "NO-RESEND", "ON")
        for each in busy:
            each.socket.sendall(b'EVAL "for i=1,6e6 do end" 0\r\n')
        time.sleep(0.003)
        for writer, letter in zip(writers, (b"a", b"b")):
            writer.socket.sendall(b"APPEND k%d %s\r\n" % (n, letter))
            writer.replies.close(), writer.socket.close()
            time.sleep(0.015 if CONTROL else 0.001)
        [each.read() for each in busy], time.sleep(0.03)
        values[busy[0]("GET", f"k{n}")] += 1
verdict(values[b"ba"] == 0, f"{dict(values)}")
