"""Passes frames between two tap devices, each after a delay: delay_line.py TAP TAP MILLISECONDS.

It needs no netem in the kernel. It leaves the kernel's large segments whole, so it carries bulk traffic and
drops none of it.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TAP_WITH_VNET_HEADER, CHECKSUMS_AND_SEGMENTS = 0x5002, 0x3


def open_tap(name: str) -> int:
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), TAP_WITH_VNET_HEADER))
    fcntl.ioctl(tap, TUNSETOFFLOAD, CHECKSUMS_AND_SEGMENTS)
    return tap


def main() -> None:
    taps, delay = [open_tap(name) for name in sys.argv[1:3]], float(sys.argv[3]) / 1000
    waiting: deque[tuple[float, int, bytes]] = deque()
    while True:
        patience = max(waiting[0][0] - time.monotonic(), 0) if waiting else None
        for tap in select.select(taps, [], [], patience)[0]:
            waiting.append((time.monotonic() + delay, sum(taps) - tap, os.read(tap, 1 << 17)))
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(*waiting.popleft()[1:])


if __name__ == "__main__":
    main()
