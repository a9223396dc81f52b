#!/usr/bin/env python3
# Marks: open
"""A home that crashes and restarts is failed over within 10 s, although etcd has just fallen silent in a
move.

The home is being drained, and etcd is paused as the keeper is about to commit the move. A relay only tells
the moment. The shard's loop waits 4 s for that commit, and 4 s more to ask whether it has lost the permit. By
then the restarted server answers again, and without etcd it cannot be claimed, so the old one counts as up
for four more silences. That makes 9.7 s by default, and 12 s with the `--silence-ms 1000` that this has. The
control does not pause etcd.
"""

import base64
import signal
import socket
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
armed, move_begins = threading.Event(), threading.Event()
# A keeper reads this one key just before each commit that needs etcd's answer.
PROBE = b'"' + base64.b64encode(b"tessera/control/behind") + b'"'


def pass_on(source, sink, probed, from_keeper):
    try:
        while data := source.recv(1 << 16):
            if from_keeper and armed.is_set() and PROBE in data and b"/kv/range" in data:
                probed.set()
            if not from_keeper and probed.is_set() and data.rstrip().endswith((b"}", b"\r\n0")):
                if not CONTROL:
                    cluster.signal("etcd-0", signal.SIGSTOP)
                    time.sleep(0.05)
                move_begins.set()
            sink.sendall(data)
    except OSError:
        pass
    source.close(), sink.close()


def relay(listener, etcd):
    until(lambda: socket.create_connection((etcd, 2379)), 30, "etcd listens")
    while True:
        near, probed = listener.accept()[0], threading.Event()
        far = socket.create_connection((etcd, 2379))
        for ends in ((near, far, probed, True), (far, near, probed, False)):
            threading.Thread(target=pass_on, args=ends, daemon=True).start()


class Relayed(ByHand):
    """Only the keepers go through the relay."""

    def command(self, *words, **flags):
        if words[0] == "keeper":
            flags["config"] = self.dir / "keepers.toml"
            text = (self.dir / "cluster.toml").read_text()
            flags["config"].write_text(text.replace(self.ips["etcd-0"] + ":2379", "127.0.0.1:2389"))
        return super().command(*words, **flags)


cluster = Relayed(shards=1, silence_ms=1000)
listener = socket.create_server(("127.0.0.1", 2389))
threading.Thread(target=relay, args=(listener, cluster.ips["etcd-0"]), daemon=True).start()
with cluster:
    store = Resp(cluster.gateway(timeout_ms=60000))
    store.socket.settimeout(70)
    assert store("SET", "sword", "1") == "OK"
    home = cluster.home()
    armed.set()
    cluster.start("drain", home, no_wait=True)
    if not move_begins.wait(40):
        raise SystemExit("the move did not begin")
    time.sleep(0.05)
    cluster.kill(node := cluster.node_at(home))
    start = time.monotonic()
    time.sleep(1)  # As under the packaged unit.
    cluster.boot(node)
    answer = store("SET", "sword", "2")
    waited = time.monotonic() - start
verdict(
    answer == "OK" and waited <= 10, f"a put got {answer} {waited:.1f} s after the home's crash (goal 10)"
)
