#!/usr/bin/env python3
# Marks: test
"""While every clock is right, requests with an id or an expiry go on as long as half of the servers live.
With fewer they change nothing and name the remedies, and either remedy brings them back.

Servers at 2+1 die in turn, and the cluster is whole before each crash. Of four or five, the last to die keeps
its vote, since a group keeps 2m+1. In the control all but the last are drained once they are dead, so no
request may be refused.
"""

import time
from collections.abc import Callable

from lib.harness import CONTROL, Cluster, Connections, Refused, isolate, verdict
from lib.membership import must

SERVED = [b"ann", "OK", 100]


def kill_one(cluster: Cluster) -> str:
    cluster.signal(cluster.node_at(address := cluster.by_duty()[0]))
    return address


def need_the_time(store: Connections) -> list[object]:
    """Returns the answers of such commands, three seconds after a crash or a remedy."""
    time.sleep(3)
    plain, *timed = store.all(
        [
            ("SET", "player", "sword"),
            ("GET", "session"),
            ("SET", "lock", "ann", "NX", "EX", 60),
            ("ONCE", "order-7", "INCRBY", "gold", 100),
        ]
    )
    assert plain == "OK", plain
    return timed


def add_a_server(cluster: Cluster, _: list[str]) -> None:
    must(cluster, "add-server", cluster.extra_server()[1])


def drain_one(cluster: Cluster, dead: list[str]) -> None:
    must(cluster, "drain", dead[0])


def find_fault(servers: int, deaths: int, remedy: Callable[[Cluster, list[str]], None] | None) -> str | None:
    with Cluster(memory="256MiB", servers=servers, code="2+1", shards=1) as cluster:
        store = Connections(cluster.gateway(), 4)
        assert store.all([("SET", "session", "ann", "EX", 3600)]) == ["OK"]
        dead = []
        for _ in range(deaths - 1):
            dead.append(kill_one(cluster))
            cluster.wait_whole()
            if CONTROL:
                must(cluster, "drain", dead[-1])
        kill_one(cluster)
        answers = need_the_time(store)
        if remedy and not CONTROL:
            if not all(isinstance(answer, Refused) and "tessera drain" in answer for answer in answers):
                return f"with {deaths} of {servers} dead they gave {answers}"
            remedy(cluster, dead)
            if store.all([("EXISTS", "lock", "gold")]) != [0]:
                return "a refused command took effect"
            answers = need_the_time(store)
        return None if answers == SERVED else f"with {deaths} of {servers} dead they ended as {answers}"


isolate()
fault = find_fault(4, 2, None) or find_fault(5, 3, add_a_server) or find_fault(7, 4, drain_one)
verdict(not fault, fault or "requests that need the time were served whenever half of the servers lived")
