#!/usr/bin/env python3
# Marks: test root
"""A user of the same machine who lacks the secret can neither read nor flush through a default gateway,
nor change the cluster through the etcd of `tessera up`.
"""

import http.client
import json
import os
import socket
import sys

from lib.harness import CONTROL, Cluster, Resp, isolate, until, verdict

if os.geteuid():
    sys.exit("this needs root, to act as the user nobody")
isolate()


def as_nobody(attempt):
    """Whether the attempt gets through."""
    if (child := os.fork()) == 0:
        code = 2
        try:
            os.setgroups([]), os.setgid(65534), os.setuid(65534)
            code = 0 if attempt() else 1
        except (OSError, http.client.HTTPException):
            code = 1
        finally:
            os._exit(code)
    code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return code == 0 if code in (0, 1) else sys.exit("an attempt could not be made")


def empty_etcd():
    path = etcd.removeprefix("unix:")
    link = http.client.HTTPConnection(etcd if path == etcd else "localhost", timeout=5)
    if path != etcd:
        link.sock = socket.socket(socket.AF_UNIX)
        link.sock.connect(path)
    link.request("POST", "/v3/kv/deleterange", '{"key": "AA==", "range_end": "AA=="}')
    reply = link.getresponse()
    return reply.status == 200 and int(json.load(reply).get("deleted", 0)) > 0


with Cluster(memory="256MiB") as cluster:
    cluster.dir.chmod(0o755), cluster.dir.parent.chmod(0o755)
    etcd = json.loads((cluster.dir / "nodes/etcd.json").read_text())["address"]
    cluster.run("put", "inventory:ann", "sword").check_returncode()
    (cluster.dir / "password").touch(0o600)
    (cluster.dir / "password").write_text(os.urandom(16).hex())
    gateway = cluster.start(
        "gateway", port=6379, **{"password_file": cluster.dir / "password"} if CONTROL else {}
    )
    until(lambda: gateway.poll() is not None or Resp(6379), 5, "the gateway listens, or refuses to start")

    done = {
        "read the secret": as_nobody((cluster.dir / "secret").read_bytes),
        "read a key": as_nobody(lambda: Resp(6379)("GET", "inventory:ann") == b"sword"),
    }
    as_nobody(lambda: Resp(6379)("FLUSHALL"))
    done["flushed the store"] = cluster.run("get", "inventory:ann").stdout != b"sword"
    done["deleted the cluster's records in etcd"] = not CONTROL and as_nobody(empty_etcd)
    if not any(done.values()) and not empty_etcd():
        sys.exit("the request to etcd does not work for its owner either")
harms = [what for what, got_through in done.items() if got_through]
verdict(not harms, f"the user nobody did {len(harms)} of {len(done)} things: {'; '.join(harms) or 'none'}")
