#!/usr/bin/env python3
"""A gateway starts if its configuration or its secret comes through a named pipe whose writer takes 300 ms,
as a call to a secret manager does.

Each thread's client reads both. If several read a pipe at once, all but one get nothing. In the control the
writer takes no time.
"""

import os
import subprocess

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
WRITER = 'while :; do { sleep "$0"; cat "$1"; } > "$2"; sleep 0.05; done'
said = {}
with Cluster(servers=3, code="2+1", shards=1, memory="256MiB") as cluster:
    plain, other = cluster.dir / "cluster.toml", cluster.dir / "other.toml"
    other.write_text(
        plain.read_text().replace('"secret"', '"secret.pipe"').replace("'secret'", "'secret.pipe'")
    )
    assert "secret.pipe" in other.read_text()
    for name, config in ("cluster.toml", cluster.dir / "cluster.toml.pipe"), ("secret", other):
        os.mkfifo(pipe := cluster.dir / f"{name}.pipe", 0o600)
        cluster.spawn("sh", "-c", WRITER, 0 if CONTROL else 0.3, cluster.dir / name, pipe)
        command = cluster.command("gateway", config=config, port=0, threads=4)
        gateway = cluster.spawn("timeout", 20, *command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        said[name] = gateway.stdout.readline().decode().strip()
verdict(all("listening" in line for line in said.values()), f"with these on a pipe it said {said}")
