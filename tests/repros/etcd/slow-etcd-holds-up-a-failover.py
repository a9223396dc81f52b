#!/usr/bin/env python3
# Marks: open
"""A crashed home is failed over within 10 s, although etcd answers slowly and its shards were about to move.

Every call of a keeper to etcd takes 3 s, which is under the 4 s after which it gives one up. The home is
being drained, and crashes half a second after its shards have begun to ask for their moves. A shard that
loses the permit makes four such calls in a row before it looks at its servers again. The control has a quick
etcd.
"""

import base64
import socket
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
DELAY = 0 if CONTROL else 3
slow, move_begins = threading.Event(), threading.Event()
# A keeper reads this one key just before each commit that needs etcd's answer.
PROBE = b'"' + base64.b64encode(b"tessera/control/behind") + b'"'


def pass_on(source, sink, from_keeper):
    try:
        while data := source.recv(1 << 16):
            if from_keeper and slow.is_set():
                if PROBE in data and b"/kv/range" in data:
                    move_begins.set()
                time.sleep(DELAY)
            sink.sendall(data)
    except OSError:
        pass
    source.close(), sink.close()


def relay(listener, etcd):
    until(lambda: socket.create_connection((etcd, 2379)), 30, "etcd listens")
    while True:
        near = listener.accept()[0]
        far = socket.create_connection((etcd, 2379))
        for ends in ((near, far, True), (far, near, False)):
            threading.Thread(target=pass_on, args=ends, daemon=True).start()


class Relayed(ByHand):
    """Only the keepers go through the relay."""

    def command(self, *words, **flags):
        if words[0] == "keeper":
            flags["config"] = self.dir / "keepers.toml"
            text = (self.dir / "cluster.toml").read_text()
            flags["config"].write_text(text.replace(self.ips["etcd-0"] + ":2379", "127.0.0.1:2389"))
        return super().command(*words, **flags)


cluster = Relayed(shards=4, memory="512MiB")
listener = socket.create_server(("127.0.0.1", 2389))
threading.Thread(target=relay, args=(listener, cluster.ips["etcd-0"]), daemon=True).start()
with cluster:
    store = Resp(cluster.gateway(timeout_ms=60000))
    store.socket.settimeout(70)
    saves = [("SET", "sword{@%d}" % shard, "1") for shard in range(4)]
    assert set(store.all(saves)) == {"OK"}
    home = cluster.home()
    slow.set()
    time.sleep(2)
    assert cluster.run("drain", home, no_wait=True).returncode == 0
    if not move_begins.wait(40):
        raise SystemExit("the move did not begin")
    time.sleep(0.5)
    cluster.kill(cluster.node_at(home))
    start = time.monotonic()
    answer = " ".join(set(store.all(saves)))
    waited = time.monotonic() - start
verdict(answer == "OK" and waited <= 10, f"puts got {answer} {waited:.1f} s after the home's crash (goal 10)")
