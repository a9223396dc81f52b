#!/usr/bin/env python3
"""The steps of the runbook and of the manual's recoveries work as they are written.

One cluster meets each fault in turn. After each one's steps it must be whole, take a put, and have every
key. The control leaves out the faults and their steps.
"""

import json
import os
import shutil
import subprocess
import sys
import time

from lib.byhand import ByHand
from lib.damage import holders, settle
from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import census, summary, tally

KEYS, SIZE, EXTENT = 10_000, 1200, 2 << 20


def run(*words, **flags):
    done = cluster.run(*words, **flags)
    if done.returncode:
        verdict(
            False,
            f"{step.__name__}: {words[0]} exits {done.returncode}: {done.stderr[-150:].decode().strip()}",
        )


def etcdctl(*words):
    endpoints = {"ETCDCTL_ENDPOINTS": cluster.ips["etcd-0"] + ":2379"}
    return subprocess.run(["etcdctl", *words], env=os.environ | endpoints, capture_output=True, text=True)


def until_status_says(text):
    until(lambda: text in cluster.run("status").stdout.decode(), 30, f"status says '{text}'")


def edit_file(change):
    file = cluster.dir / "cluster.toml"
    file.write_text(change(file.read_text()))


def restart(*nodes):
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)


def empty_etcd():
    cluster.kill("etcd-0")
    shutil.rmtree(cluster.dir / "etcd-0")
    cluster.boot("etcd-0")
    until(lambda: etcdctl("endpoint", "health").returncode == 0, 20, "etcd serves")


def servers_are_drained_and_restarted():
    for server, address in cluster.addresses.items():
        run("drain", address)
        restart(server)
        run("drain", address, undo=True)
        run("wait")


def servers_are_restarted_without_a_drain():
    for server, address in cluster.addresses.items():
        run("ok-to-stop", address, wait=True)
        restart(server)


def a_dead_server_is_replaced():
    dead = cluster.node_at(cluster.home())
    old = cluster.addresses[dead]
    cluster.kill(dead)
    cluster.addresses[dead] = new = old.replace(":7100", ":7200")
    cluster.boot(dead)
    time.sleep(1)
    run("add-server", new)
    run("remove-server", old)
    edit_file(lambda text: text.replace(old, new))


def folding_is_paused():
    run("tune", fold_paused=1)
    until_status_says("FOLDING IS PAUSED")
    run("tune", fold_paused=0)


def etcd_is_over_its_quota():
    until(lambda: etcdctl("put", "other", "x" * 120_000).returncode != 0, 60, "etcd is full")
    until_status_says("database space exceeded")
    revision = json.loads(etcdctl("endpoint", "status", "-w", "json").stdout)[0]["Status"]["header"][
        "revision"
    ]
    for words in (("compact", str(revision)), ("defrag", "--cluster"), ("alarm", "disarm")):
        if (done := etcdctl(*words)).returncode:
            verdict(False, f"etcdctl {words[0]}: {done.stderr[-150:]}")
    run("ok-to-stop", cluster.home(), wait=True, timeout_s=20)


def etcd_has_lost_data():
    empty_etcd()
    until_status_says("etcd has lost data")
    run("recover-etcd")


def damage_is_beyond_repair():
    settle(cluster)
    suspects = holders(cluster)[:3]
    for server in suspects:
        for at in range(EXTENT + 100, len(server.image), EXTENT):
            if any(server.image[at : at + 32]):
                os.pwrite(server.memory, os.urandom(4000), server.base + at)
    if cluster.run("scrub").returncode != 1:
        sys.exit("the scrub found nothing beyond repair")
    run("drain", suspects[0].address, timeout_s=30)
    run("accept-loss", yes=True)
    run("restore", backup, keep_existing=True, without_archive=True)
    run("drain", suspects[0].address, undo=True)


def the_power_is_cut():
    restart(*cluster.etcds, *cluster.servers, *cluster.keepers)
    time.sleep(3)
    run("accept-loss", yes=True)
    run("restore", backup, keep_existing=True, without_archive=True)


def drop_the_cluster_id():
    edit_file(lambda text: "".join(line for line in text.splitlines(True) if "cluster_id" not in line))


def etcd_is_lost_with_the_power():
    edit_file(lambda text: f'cluster_id = "{cluster.status()["geometry"]["cluster_id"]}"\n' + text)
    cluster.kill(*cluster.servers, *cluster.keepers)
    empty_etcd()
    restart(*cluster.servers, *cluster.keepers)
    time.sleep(1)
    cluster.run("create", shards=1, timeout_s=15)  # It must change nothing while the file has the old id.
    drop_the_cluster_id()
    restart(*cluster.keepers)
    run("create", shards=1, timeout_s=15)
    run("restore", backup, keep_existing=True, without_archive=True)


def the_servers_have_new_addresses():
    cluster.kill(*cluster.servers)
    for server, old in cluster.addresses.items():
        cluster.addresses[server] = old.partition(":")[0] + ":7300"
        edit_file(lambda text: text.replace(old, cluster.addresses[server]))
        cluster.boot(server)
    edit_file(lambda text: 'etcd_prefix = "second/"\n' + text)
    restart(*cluster.keepers)
    time.sleep(1)
    run("create", shards=1, timeout_s=15)
    run("restore", backup, keep_existing=True, without_archive=True)


STEPS = [
    servers_are_drained_and_restarted,
    servers_are_restarted_without_a_drain,
    a_dead_server_is_replaced,
    folding_is_paused,
    etcd_is_over_its_quota,
    etcd_has_lost_data,
    damage_is_beyond_repair,
    the_power_is_cut,
    etcd_is_lost_with_the_power,
    the_servers_have_new_addresses,
]

isolate()
os.environ["ETCD_QUOTA_BACKEND_BYTES"] = "8000000"
with ByHand(shards=1) as cluster:
    cluster.has_backup = True
    backup = cluster.dir / "monday.backup"
    assert set(census(cluster, "put", "k", KEYS, SIZE)) == {"="}
    cluster.run("backup", backup).check_returncode()
    for step in STEPS:
        if not CONTROL:
            step()
        run("wait", timeout_s=30)
        run("put", "after", step.__name__)
        letters = census(cluster, "get", "k", KEYS, SIZE)
        print(step.__name__, summary(cluster, 1), tally(letters), flush=True)
        if set(letters) != {"="}:
            verdict(False, f"{step.__name__}: {tally(letters)}")
verdict(True, f"the steps of {len(STEPS)} cases worked")
