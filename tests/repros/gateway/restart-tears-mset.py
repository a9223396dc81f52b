#!/usr/bin/env python3
# Marks: test
"""On SIGTERM the gateway finishes the commands in flight, so an MSET, a DEL or a FLUSHALL that has begun
is not left half done.

Promise G3 (docs/gateway.md: "On SIGTERM or SIGINT it finishes the commands in flight, answers the
others that it has received with TRYAGAIN, and exits").

The trigger is SIGTERM on a healthy cluster while a command of more than 256 keys runs. Each command
here needs well under the gateway's timeout. The control sends the signal just after the reply.

The cause is src/gateway/connection.cpp:226, which closes the channel for every later request to the
store (src/gateway/channel.cpp:25), and so also for the remaining keys of a command that is under way
(src/gateway/pipeline.cpp:103, src/gateway/keyspace.cpp:63 and :161).
"""


from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

isolate()
KEYS = [f"item:{n}" for n in range(10_000)]
MSET = ("MSET", *(word for key in KEYS for word in (key, "sword")))

with Cluster(memory="256MiB") as cluster:
    other, figures, whole = Resp(cluster.gateway(threads=1, unordered=True)), [], True
    for command, wanted in (MSET, len(KEYS)), (("DEL", *KEYS), 0), (("FLUSHALL",), 0):
        other("FLUSHALL") if wanted else other(*MSET)
        before = len(KEYS) - wanted
        client = Resp(cluster.gateway(threads=1, unordered=True))
        gateway = cluster.children[-1]
        client.socket.sendall(encode(*command))
        while other("EXISTS", *KEYS[:64]) == (64 if before else 0):  # Until the command has begun.
            pass
        reply = client.read() if CONTROL else None
        gateway.terminate()
        reply = reply or client.read()
        gateway.wait()
        present = other("EXISTS", *KEYS)
        print(f"{command[0]}: {reply}")
        whole &= present == wanted
        figures.append(f"{command[0]} {abs(present - before)}")
verdict(whole, f"keys changed, of {len(KEYS)}: " + ", ".join(figures))
