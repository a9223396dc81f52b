#!/usr/bin/env python3
"""Within 10 s of a paused keeper's waking, every key can be read and written, since no server has failed.

Promises: B5, C14, C18 (keepers are never on a request's path), C20 ("lost" only with more than m
servers gone). The trigger is a pause of the only running keeper that begins while it greets the
servers, as it does when it takes a shard or has lost a connection. In the control the same pause begins
a second later.

On waking, the keeper's timers run before it reads the replies that have waited for it. It counts its
own pause as the servers' silence and marks them down (src/upkeep/tenure.cpp:309), and it tries them
again only after as long again as it was paused (:313).
"""

import collections
import random
import signal
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, Connections, Refused, isolate, verdict

PAUSE, KEYS = 22, 200
GREETING_REPLIES = {17, 34, 35}  # Their sizes in bytes.


def greeted_servers():
    """The servers whose replies to a greeting lie unread in the paused keeper's sockets."""
    rows = [
        line.split()
        for line in subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
    ]
    return {
        row[4]
        for row in rows
        if int(row[1]) in GREETING_REPLIES and f"pid={cluster.pids['keeper-0']}," in row[-1]
    }


def pause_a_starting_keeper(delay):
    keeper = cluster.spawn(*cluster.command("keeper", name="keeper-0"), stderr=subprocess.PIPE)
    cluster.processes["keeper-0"], cluster.pids["keeper-0"] = keeper, keeper.pid
    keeper.stderr.readline()
    time.sleep(delay)
    # The home and the standby take 10 ms over their replies, so that the keeper is waiting for them, as it
    # mostly is on a real network.
    for address in busiest:
        cluster.processes[cluster.node_at(address)].send_signal(signal.SIGSTOP)
    time.sleep(0.005)
    keeper.send_signal(signal.SIGSTOP)
    time.sleep(0.005)
    for address in busiest:
        cluster.processes[cluster.node_at(address)].send_signal(signal.SIGCONT)
    time.sleep(0.05)
    return keeper


def failures(store):
    replies = store.all(
        [("GET", f"k{n}") for n in range(KEYS)] + [("SET", f"k{n}", "v" * 100_000) for n in range(KEYS)]
    )
    return collections.Counter(reply[:60] for reply in replies if isinstance(reply, Refused))


isolate()
with ByHand(memory="512MiB") as cluster:
    store = Connections(cluster.gateway(unordered=True, timeout_ms=4000), 4)
    if failures(store):
        sys.exit("it does not serve")
    shard = cluster.status()["shards"][0]
    busiest = {shard["home"], *shard["standbys"]}
    cluster.load("get", "k", 1, 1)
    cluster.kill("keeper-1")
    for attempt in range(300):
        cluster.kill("keeper-0")
        keeper = pause_a_starting_keeper(1 if CONTROL else random.uniform(0.001, 0.012))
        if CONTROL or busiest <= greeted_servers():
            break
    else:
        sys.exit("no pause met a greeting")
    time.sleep(PAUSE)
    keeper.send_signal(signal.SIGCONT)
    woke = last_failure = time.monotonic()
    time.sleep(0.5)
    print(
        "gets of new clients fail as:",
        {cluster.load("get", "k", KEYS, 1)["failure"] for _ in range(2)} - {""} or "none fails",
        flush=True,
    )
    while (began := time.monotonic()) < woke + PAUSE:
        if failed := failures(store):
            last_failure = began
            print(f"{began - woke:4.1f} s after the keeper woke: {dict(failed)}", flush=True)
        time.sleep(0.3)
    cluster.kill("keeper-0")
    print(*keeper.stderr.read().decode().splitlines()[:12], sep="\n")
verdict(
    last_failure - woke < 10,
    (
        f"requests that began {last_failure - woke:.1f} s after the keeper woke still failed, with every"
        " server healthy"
        if last_failure > woke
        else "no request failed after the keeper woke"
    ),
)
