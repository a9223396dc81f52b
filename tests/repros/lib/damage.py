"""Flips bits of stored values in the memory servers of a cluster of one shard. Call isolate() first."""

import os
import time

from lib.harness import until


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

    def places(self, piece):
        at = self.image.find(piece)
        while at >= 0:
            yield at
            at = self.image.find(piece, at + 1)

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
