#!/usr/bin/env python3
"""While etcd is down every request goes on, also if it fails in a pause of a split.

Promises: P28 and P24 (docs/promises.md, "etcd is down"). A relay in front of etcd
changes nothing, and only times the fault: etcd freezes once it has answered the commit that begins a pause.
It stays frozen until every key has been read and written, or for 15 s. In the control it freezes only in the
split's first pause.
"""

import base64
import contextlib
import queue
import re
import signal
import socket
import sys
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Connections, isolate, verdict

isolate()
KEYS, OUTAGE_SECONDS = [f"player:{n}" for n in range(16)], 15
armed, frozen = threading.Event(), queue.Queue()


def begins_a_pause(request):
    return any(
        b"pause/shard/" in base64.b64decode(key) for key in re.findall(rb'ut":\{"key":"([^"]+)"', request)
    )


def carry(source, sink, see):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            see(data)
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(caller, etcd):
    request = bytearray()

    def see_answer(_):
        if armed.is_set() and begins_a_pause(bytes(request)):
            armed.clear()
            cluster.processes["etcd-0"].send_signal(signal.SIGSTOP)
            frozen.put(time.monotonic())
        request.clear()

    for way in ((caller, etcd, request.extend), (etcd, caller, see_answer)):
        threading.Thread(target=carry, args=way, daemon=True).start()


def listen(listener, host):
    while True:
        caller = listener.accept()[0]
        try:
            etcd = socket.create_connection((host, 2379))
        except OSError:
            caller.close()
            continue
        for end in (caller, etcd):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        relay(caller, etcd)


class Relayed(ByHand):
    def boot(self, node):
        if node == "etcd-0":
            host, config = self.ips[node], self.dir / "cluster.toml"
            config.write_text(config.read_text().replace(":2379", ":2378"))
            threading.Thread(
                target=listen, args=(socket.create_server((host, 2378)), host), daemon=True
            ).start()
        super().boot(node)


def count_failures():
    gets = store.all(("GET", key) for key in KEYS)
    puts = store.all(("SET", key, "sword") for key in KEYS)
    return len(KEYS) - gets.count(b"sword"), len(KEYS) - puts.count("OK")


with Relayed(shards=1, memory="512MiB") as cluster:
    store = Connections(cluster.gateway(), len(KEYS))
    assert set(store.all(("SET", key, "sword") for key in KEYS)) == {"OK"}
    armed.set()
    split, outages = cluster.start("split", 2), []
    while split.poll() is None or not frozen.empty():
        with contextlib.suppress(queue.Empty):
            since = frozen.get(timeout=0.1)
            time.sleep(0.5)
            while any(failures := count_failures()) and time.monotonic() - since < OUTAGE_SECONDS:
                pass
            outages.append(failures)
            print(
                f"pause {len(outages)}: {failures} gets and puts failed {time.monotonic() - since:.1f} s "
                "into the outage"
            )
            cluster.processes["etcd-0"].send_signal(signal.SIGCONT)
            if not CONTROL and not any(failures):
                armed.set()
    armed.clear()
    if not outages or (split.returncode and not any(max(outages))):
        sys.exit(f"the split exited with {split.returncode} after {len(outages)} outages")
    afterwards = sum(count_failures())
gets, puts = max(outages)
verdict(
    gets == puts == afterwards == 0,
    f"at the end of etcd's outage, {gets} gets and {puts} puts of {len(KEYS)} each still failed; "
    f"{afterwards} failed once it was back",
)
