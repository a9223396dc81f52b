#!/usr/bin/env python3
"""A keeper and the commands can use an etcd whose IPv6 address has a letter in it, as nearly every real
one has.

On 7f6d071, src/keeper/etcd_client.cpp:70 passes a URL, in which cpp-httplib 0.11 does not recognise
such an address.
"""

import socket
import subprocess
import time

from lib.byhand import ByHand, ip
from lib.harness import CONTROL, isolate, until, verdict

isolate()
HOST = "2001:2::1" if CONTROL else "fd00::1"
ip(f"addr add {HOST}/128 dev lo nodad")
with ByHand() as cluster:
    url = f"http://[{HOST}]:2379"
    cluster.spawn(
        "etcd",
        f"--data-dir={cluster.dir / 'etcd-6'}",
        f"--listen-client-urls={url}",
        f"--advertise-client-urls={url}",
        "--listen-peer-urls=http://127.0.0.1:2380",
        stderr=subprocess.DEVNULL,
    )
    file = cluster.dir / "six.toml"
    file.write_text(
        f'secret_file = "secret"\netcd = ["[{HOST}]:2379"]\n'
        + "".join(f'[[server]]\naddress = "{cluster.extra_server()[1]}"\n' for _ in range(6))
    )
    until(lambda: socket.create_connection((HOST, 2379)), 10, "etcd listens")
    time.sleep(2)
    cluster.spawn(*cluster.command("keeper", config=file), stderr=subprocess.DEVNULL)
    create = cluster.run("create", config=file, timeout_s=10)
    put = cluster.run("put", "gold:ann", 100, config=file, timeout_ms=5000)
verdict(
    create.returncode == put.returncode == 0,
    (
        f"create exited with {create.returncode} and put with {put.returncode}; create's error:"
        f" {create.stderr.decode().strip() or 'none'}"
    ),
)
