#!/usr/bin/env python3
# Marks: test
"""A server whose name has an IPv4 and an IPv6 address can be added, whichever of the two it listens on."""

import socket

from lib.harness import CONTROL, Cluster, isolate, shadow, until, verdict

isolate()
shadow("/etc/hosts", "127.0.0.1 localhost both.test\n::1 both.test\n")
failed = []
with Cluster(memory="256MiB") as cluster:
    for host, port in [("127.0.0.1", 7100)] + [("[::1]", 7101)] * (not CONTROL):
        cluster.extra_server(f"{host}:{port}")
        until(
            lambda: socket.create_connection(("both.test", port)),
            5,
            "an ordinary client reaches it by that name",
        )
        if (added := cluster.run("add-server", f"both.test:{port}", timeout_s=15)).returncode:
            failed.append(f"on {host}: {added.stderr.decode().strip().splitlines()[-1]}")
verdict(not failed, f"servers that could not be added: {len(failed)} {'; '.join(failed)}")
