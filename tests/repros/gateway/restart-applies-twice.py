#!/usr/bin/env python3
"""A gateway that is restarted with SIGTERM delivers the reply of each write that it applied, so no INCR is
applied twice.

Promises G3 and G5 (docs/gateway.md: it "finishes the commands in flight", and "never reports an outcome
by closing the connection"; only "a gateway crash" is said to apply a write twice).

The trigger is `systemctl restart`, with no fault. Two clients send again what has no reply when their
connection breaks: ticking behaves as ioredis does. It writes each command when it is made, reads
between ticks, and gives up a socket at the first failed write. (ioredis 6.2 itself, with its default
settings, gives the same result.) streaming has one thread that writes GETs of 100 kB and INCRs, and one
that reads every byte that the kernel will give it, at 40 MB/s. Its replies never leave the gateway's
machine. redis-py 7.4, signalled while it sends a long pipeline, also applies its first commands twice.
The control lets each client read its replies and pause before the signal.

The cause is src/gateway/connection.cpp:82-84, which closes the socket as soon as the last reply has
been handed to the kernel. It neither shuts down its sending side nor waits for the client's end. The
client's next command then draws a reset, which fails the client's writes and discards the replies that
are still in the gateway's send queue.
"""

import contextlib
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.gateway import encode, in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

isolate()
RESTARTS = 8
running, calm = True, threading.Event()


def connect():
    return until(lambda: Resp(port), 10, "a gateway listens")


def rest_if_asked(resting):
    while calm.is_set():
        resting.set(), time.sleep(0.01)
    resting.clear()


def ticking(key, resting):
    """Returns how many INCRs were answered as applied."""
    applied = unanswered = 0
    link, text = connect().socket, b""
    while running or unanswered:
        try:
            if not unanswered and calm.is_set():
                rest_if_asked(resting)
                link, text = connect().socket, b""
            for _ in range(20 if running and not calm.is_set() else 0):
                unanswered += 1
                link.sendall(encode("INCR", key))
                time.sleep(0.0005)  # The game's own work.
            while select.select([link], [], [], 0.002)[0]:
                if not (more := link.recv(65536)):
                    raise ConnectionError
                *replies, text = (text + more).split(b"\r\n")
                unanswered -= len(replies)
                applied += sum(reply.startswith(b":") for reply in replies)
        except OSError:
            link, text = connect().socket, b""
            link.sendall(encode("INCR", key) * unanswered)
    return applied


def streaming(key, resting):
    applied = unanswered = 0
    while running or unanswered:
        if not unanswered:
            rest_if_asked(resting)
        link, window, again, state = connect(), threading.Semaphore(60), unanswered, {"sent": 0, "open": True}

        def write():
            with contextlib.suppress(OSError):
                while state["open"] and (state["sent"] < again or running and not calm.is_set()):
                    if window.acquire(timeout=0.05):
                        state["sent"] += 1
                        link.socket.sendall(encode("GET", "map") + encode("INCR", key))
                link.socket.sendall(encode("QUIT"))

        writer, answered = in_background(write), 0
        with contextlib.suppress(OSError, ValueError):
            while link.read() != "OK":
                applied += isinstance(link.read(), int)
                answered += 1
                window.release(), time.sleep(0.0025)
        state["open"] = False
        writer.join()
        unanswered = max(state["sent"], again) - answered
    return applied


with Cluster(memory="256MiB") as cluster, ThreadPoolExecutor() as pool:
    port = cluster.gateway(threads=2)
    Resp(port)("SET", "map", b"m" * 100_000)
    clients = {
        play.__name__: (pool.submit(play, play.__name__, resting), resting)
        for play, resting in ((ticking, threading.Event()), (streaming, threading.Event()))
    }
    for _ in range(RESTARTS):
        time.sleep(1)
        if CONTROL:
            calm.set()
            for _, resting in clients.values():
                resting.wait(10)
        gateway = cluster.children[-1]
        gateway.terminate()
        if gateway.wait() != 0:
            running = False
            verdict(False, f"the gateway exited with {gateway.returncode}")
        cluster.start("gateway", port=port, threads=2)
        connect(), calm.clear()
    running = False
    told = {name: result.result() for name, (result, _) in clients.items()}
    counted = {name: int(connect()("GET", name)) for name in clients}
verdict(
    told == counted,
    f"after {RESTARTS} restarts: "
    + ", ".join(f"{name} counts {counted[name]} for {told[name]} INCRs" for name in told),
)
