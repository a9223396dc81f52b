"""Flips bits of stored values in the memory servers of a cluster of one shard. Call isolate() first."""

import os
import sys
import time

from lib.harness import Resp, until


def settle(cluster):
    """Waits until the log is folded and an idle keeper has done its cleaning."""
    time.sleep(3)
    until(lambda: cluster.status()["log_bytes"] == 0, 10, "the log is folded")
    time.sleep(5)


class Holder:
    """A server with no index and no log, so that any bytes of a value in it lie in a stripe."""

    def __init__(self, cluster, address):
        self.address, pid = address, cluster.pids[cluster.node_at(address)]
        spans = [
            [int(n, 16) for n in line.split()[0].split("-")]
            for line in open(f"/proc/{pid}/maps")
            if " rw" in line
        ]
        self.base, self.memory = max(spans, key=lambda span: span[1] - span[0])[0], os.open(
            f"/proc/{pid}/mem", os.O_RDWR
        )
        self.image = os.pread(self.memory, 32 << 20, self.base)  # Servers fill from the bottom.
        self.used = len(self.image.rstrip(b"\0")) + 4096

    def places(self, piece):
        at = self.image.find(piece, 0, self.used)
        while at >= 0:
            yield at
            at = self.image.find(piece, at + 1, self.used)

    def has(self, piece):
        return piece in self.image

    def flip(self, piece):
        for at in self.places(piece):
            os.pwrite(self.memory, bytes([piece[0] ^ 1]), self.base + at)

    def is_sound(self, piece):
        return piece in os.pread(self.memory, len(self.image), self.base)


def holders(cluster):
    status = cluster.status()
    busy = {address for shard in status["shards"] for address in (shard["home"], *shard["standbys"])}
    return [
        Holder(cluster, s["address"])
        for s in status["servers"]
        if s["reachable"] and s["holds_data"] and s["address"] not in busy
    ]


def index_entries(cluster):
    """Stores "sword" as "sold to ann". Returns its home's memory, and where its slot may be there."""
    home = Holder(cluster, cluster.home())

    def words_changed_by(*puts):
        old = os.pread(home.memory, 256 << 20, home.base)
        for key, value in puts:
            cluster.run("put", key, value).check_returncode()
        new = os.pread(home.memory, len(old), home.base)
        pages = (at for at in range(0, len(old), 4096) if old[at : at + 4096] != new[at : at + 4096])
        words = (at for page in pages for at in range(page, page + 4096, 16))
        return {home.base + at for at in words if old[at : at + 16] != new[at : at + 16]}

    # The slot is whatever changes at each put of the key, and not at puts of others.
    words_changed_by(("sword", "unsold")), settle(cluster)
    noise = words_changed_by(*((f"other:{n}", n) for n in range(32)))
    values = "offered", "reserved", "paid", "sold to ann"
    entries = set.intersection(*(words_changed_by(("sword", value)) for value in values)) - noise
    if not entries:
        sys.exit("found no index entry of the key")
    settle(cluster)
    return home.memory, entries


def undo_by_damage(cluster, before, behind):
    """Folds "sword" as "blunt", and logs it as sharp through a client that dies. Wipes the standby's log from
    `before` bytes before the end of that value to `behind` bytes behind it, and kills the home.
    """
    cluster.run("put", "sword", "blunt").check_returncode()
    settle(cluster)
    cluster.run("tune", fold_paused=1).check_returncode()
    sharp = b"sharp" + os.urandom(100).hex().encode()
    if Resp(cluster.gateway(threads=1))("SET", "sword", sharp) != "OK":
        sys.exit("the put failed")
    cluster.children[-1].kill()
    standby = Holder(cluster, cluster.status()["shards"][0]["standbys"][0])
    at = os.pread(standby.memory, 256 << 20, standby.base).find(b"sword" + sharp)
    if at < 0:
        sys.exit("the standby's log lacks the put")
    os.pwrite(standby.memory, os.urandom(before + behind), standby.base + at + 5 + len(sharp) - before)
    cluster.signal(cluster.node_at(cluster.home()))
