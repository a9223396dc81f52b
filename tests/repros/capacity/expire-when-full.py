#!/usr/bin/env python3
"""In a full cluster the gateway still changes expiries, as Redis and `tessera expire` do, so that logins
can be made to run out.

On 7f6d071, src/gateway/expiry.cpp:90 makes each an update, and src/store/plan.cpp:129 exempts only
TESSERA_EXPIRE.
"""


from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    store = Resp(cluster.gateway(unordered=True))
    store("SET", "login:ann", "token")
    for batch in range(0 if CONTROL else 1000):
        if all(
            str(reply).startswith("OOM")
            for reply in store.all(("SET", f"item:{batch}:{n}", b"x" * 100_000) for n in range(50))
        ):
            break
    cluster.run("expire", "login:ann", "1h").check_returncode()
    commands = [("EXPIRE", "login:ann", 60), ("GETEX", "login:ann", "EX", 30), ("PERSIST", "login:ann")]
    refused = [
        f"{command[0]} got {reply.split()[0]}"
        for command in commands
        if isinstance(reply := store(*command), Refused)
    ]
verdict(not refused, f"{len(refused)} of {len(commands)} were refused: {', '.join(refused) or 'none'}")
