#!/usr/bin/env python3
"""MGETs of keys that others keep raising are answered, in a healthy cluster.

Eight clients raise a hundred scores, and 500 others each read all of them with one MGET at a time. An MGET
whose keys keep changing locks them, so the readers go one at a time and shut each other out. In the control
each MGET names 29 absent keys more, so that it goes key by key.
"""

import collections
import random
import time

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

isolate()

SCORES = [f"score:{n}" for n in range(100)]
BOARD = SCORES + [f"absent:{n}" for n in range(29 * CONTROL)]
outcomes, errors = [], set()


def repeat(client, command):
    while time.monotonic() < end:
        answer = client(*(words := command()))
        outcomes.append(words[0] + (" failed" if isinstance(answer, Refused) else " ok"))
        if isinstance(answer, Refused):
            errors.add(answer[:100])


with Cluster(memory="512MiB") as cluster:
    ports = [cluster.gateway(threads=2) for _ in range(2)]
    commands = [lambda: ("INCR", random.choice(SCORES))] * 8 + [lambda: ("MGET", *BOARD)] * 500
    clients = [Resp(ports[n % 2]) for n in range(len(commands))]
    end = time.monotonic() + 8
    for thread in [in_background(repeat, *each) for each in zip(clients, commands)]:
        thread.join()
verdict(not errors, f"{dict(collections.Counter(outcomes))} {sorted(errors)[:2]}")
