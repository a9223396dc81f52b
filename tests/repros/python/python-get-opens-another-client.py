#!/usr/bin/env python3
"""An open Python client keeps answering gets from its own cluster, whatever becomes of its file.

Since 99f6bff any thread's get that arrives while an update waits in line calls tessera_open again
(Session._use, _FOR_READS), which reads the configuration and the secret anew, long after Client() did.
If the file has gone (a temporary file, or dropped privileges), the get raises INVALID. If it came through a
named pipe, the get hangs for ever. If it now names another cluster, the get returns that cluster's value.

The reader is an ordinary thread, and the update's function does not use the shared client.
In the control the update has only two conflicts, and so never waits in line.
"""

import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
WORKER = """
import json, os, sys, threading, time, tessera
ours, theirs, case, conflicts = sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4])
def text(folder):
    return open(folder + "/cluster.toml").read().replace('"secret"', f'"{folder}/secret"').replace(
        "'secret'", f"'{folder}/secret'")
def write(folder):
    with open(path, "w") as file:
        file.write(text(folder))
path = f"{ours}/{case}.toml"
if case == "pipe":
    os.mkfifo(path), threading.Thread(target=write, args=[ours]).start()
else:
    write(ours)
client, rival = tessera.Client(path), tessera.Client(ours + "/cluster.toml")
if case == "removed":
    os.unlink(path)
if case == "replaced":
    write(theirs)
client.put("sword", b"bought")
runs, got, go = 0, ["no answer in 15 s"], threading.Event()
def read():
    go.wait()
    try:
        got[0] = repr(client.get("sword"))
    except tessera.Error as error:
        got[0] = error.status.name
def buy(item):
    global runs
    if (runs := runs + 1) <= conflicts:
        rival.increment("gold", 1)
    else:
        go.set(), time.sleep(0.05)
    return b"0"
(reader := threading.Thread(target=read, daemon=True)).start()
assert client.update("gold", buy)
reader.join(15)
print(json.dumps(got[0]), flush=True), os._exit(0)
"""
with Cluster(memory="256MiB", shards=1) as cluster, Cluster(memory="256MiB", shards=1) as other:
    cluster.env.update(
        PYTHONPATH=str(CHECKOUT / "python"),
        LD_LIBRARY_PATH=str(BIN.parent / "lib"),
        PYTHONDONTWRITEBYTECODE="1",
    )
    got = {
        case: cluster.output(sys.executable, "-c", WORKER, cluster.dir, other.dir, case, 2 if CONTROL else 3)
        for case in ("removed", "replaced", "pipe")
    }
verdict(set(got.values()) == {"b'bought'"}, f"with the file so changed, a get of a saved key gave {got}")
