#!/usr/bin/env python3
"""A power cut leaves each trade between archived keys whole or absent, whatever else reads those keys.

Only `gold:` is archived. A game moves gold between purses. It also joins matches, each by a transaction with
a request id that checks a purse and writes only a match's key, which is not archived. After a power cut the
gold must add up. That order of steps may be refused, so each join is also sent with the match's key first.
The control sends only that order.
"""

import os
import random
import re
import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, isolate_with_package, until, verdict

tessera = isolate_with_package()

PURSES, CUTS = [f"gold:{n}" for n in range(200)], 6


def cut_power(*others):
    pids = [int((cluster.dir / "pids" / f"{node}.pid").read_text()) for node in cluster.pids]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in (*pids, *others):
            os.kill(pid, number)
    time.sleep(0.3)
    for node in cluster.pids:
        command = cluster.command("start", node, dir=cluster.dir)
        subprocess.run(command, env=cluster.env, stdout=subprocess.DEVNULL, check=True)


def serves():
    try:
        return bool(client.multi_get([f"probe:{n}" for n in range(40)], timeout=1))
    except tessera.Error:
        return False


def starve_a_keeper():
    """As a limit on its processor would. The shards' batches are then less in step."""
    pid = int((cluster.dir / "pids" / f"{cluster.any('keeper')}.pid").read_text())
    for _ in range(12):
        os.kill(pid, signal.SIGSTOP), time.sleep(0.08)
        os.kill(pid, signal.SIGCONT), time.sleep(0.035)


def play():
    try:
        own, in_flight, step = tessera.PolledClient(), 0, tessera.Step
        while True:
            ann, bo, cy = random.sample(PURSES, 3)
            join = [step.get(cy, if_present=True), step.put(f"match:{random.randrange(1000)}", cy)]
            price = random.randint(1, 100)
            own.commit([step.increment(ann, -price), step.increment(bo, price)])
            for steps in join[::-1] if CONTROL else join, join[::-1]:
                own.commit(steps, request_id=os.urandom(8).hex())
            in_flight += 3
            while in_flight >= 16:
                in_flight -= len(own.poll(wait=None))
    finally:
        os._exit(0)


with Cluster(memory="256MiB", shards=8, archive=True) as cluster:
    os.environ["TESSERA_CONFIG"] = cluster.env["TESSERA_CONFIG"]
    first, second = re.findall(r"archiver  (\S+)", cluster.run("archive").stdout.decode())
    assert cluster.run("archive", "--to", first, "--to", second, "--prefix", "gold:").returncode == 0
    client = tessera.Client()
    client.multi_put([(purse, "1000") for purse in PURSES])
    for cut in range(1, CUTS + 1):
        client.sync("", since=client.stats()["loss_mark"], all_keys=True)
        game = os.fork() or play()
        until(lambda: list(client.scan("match:")), 5, "a match is joined")
        starve_a_keeper()
        cut_power(game)
        until(serves, 40, "an archiver loads the cluster")
        gold = [int(value) for value in client.multi_get(PURSES)]
        if sum(gold) != 1000 * len(PURSES):
            logs = (log.read_text() for log in cluster.dir.rglob("*.log"))
            print(*(line for log in logs for line in log.splitlines() if "only in part" in line))
            break
if set(gold) == {1000}:
    sys.exit("no trade was kept")
verdict(
    sum(gold) == 1000 * len(PURSES),
    f"after power cut {cut} there is {sum(gold)} gold of {1000 * len(PURSES)}",
)
