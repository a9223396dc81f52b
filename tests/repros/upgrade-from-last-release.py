#!/usr/bin/env python3
"""A loaded cluster of release 0.1.0 moves to this build whole, by the steps of the changelog. Before that,
an operator who follows the rolling upgrade of the old manual is stopped, with every key intact.

The first run builds commit 7f6d071 into build/earlier-7f6d071, which takes minutes. TESSERA_RELEASE_BIN
names the programs of one that is built already. `--control` leaves the rolling upgrade out.
"""

import re
import time

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, Resp, isolate, until, value_of, verdict
from lib.membership import must

isolate()
OLD, NEW = programs_of("7f6d071", "TESSERA_RELEASE_BIN"), harness.BIN
KEYS, FAR_AHEAD = 20_000, int(time.time() * 1000) + 3_600_000


def install(programs):
    harness.BIN, cluster.tessera = programs, str(programs / "tessera")


def restart(*nodes):
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)


def with_gateway(work):
    store = Resp(cluster.gateway(unordered=True, threads=1))
    gateway = cluster.children[-1]
    result = work(store)
    gateway.terminate(), gateway.wait()
    return result


def load(store):
    """Returns each key's value and expiry. Some keys are overwritten, some deleted, and some expire."""
    keys, expected = [f"item:{n}" for n in range(KEYS)], {}
    replies = store.all(("SET", key, "first") for key in keys[::4])
    for n, key in enumerate(keys):
        size = 4 << 20 if n % 5000 == 1 else n % 1500
        expected[key] = (value_of(key, n, size) if size else b"", FAR_AHEAD + n if n % 3 == 0 else -1)
    replies += store.all(
        ("SET", key, value, *(("PXAT", at) if at > 0 else ())) for key, (value, at) in expected.items()
    )
    replies += store.all(("DEL", key) for key in keys[::7])
    replies += store.all(("SET", key, "brief", "PX", 1000) for key in keys[::11])
    if set(replies) != {"OK", 1}:
        raise SystemExit(f"the keys did not load: {set(replies)}")
    time.sleep(1)
    return expected | dict.fromkeys(keys[::7] + keys[::11], (None, -2))


def count_differences(store):
    found = zip(*(store.all((command, key) for key in expected) for command in ("GET", "PEXPIRETIME")))
    listed, cursor = set(), None
    while cursor != b"0":
        cursor, keys = store("SCAN", cursor or 0, "COUNT", 1000)
        listed |= {key.decode() for key in keys}
    stored = {key for key, (value, _) in expected.items() if value is not None}
    return sum(got != wanted for got, wanted in zip(found, expected.values())) + len(listed ^ stored)


def expect_refusal(what, text, code=2):
    if code != 2 or b"changelog" not in text.lower():
        verdict(False, f"{what} does not refuse with the upgrade step: exit {code}, {text[-200:]}")


def try_the_rolling_upgrade():
    install(NEW)
    restart(*cluster.keepers)
    time.sleep(3)
    expect_refusal("a new keeper", (cluster.dir / "keeper-0.log").read_bytes())
    address = cluster.addresses[cluster.servers[0]]
    for words in ["get", "item:1"], ["ok-to-stop", address, "--wait", "--timeout-s", 20], ["create"]:
        done = cluster.run(*words)
        expect_refusal(f"the new {words[0]}", done.stdout + done.stderr, done.returncode)
    install(OLD)
    if cluster.run("ok-to-stop", address).returncode == 0:
        verdict(False, "the old ok-to-stop counts on the new keepers")

    # With the old keepers and commands, servers come back in the new release for as long as that is allowed.
    restart(*cluster.keepers)
    must(cluster, "wait", timeout_s=30)
    for node in cluster.servers:
        if cluster.run("ok-to-stop", cluster.addresses[node], wait=True, timeout_s=10).returncode:
            break
        install(NEW), restart(node), install(OLD)
        time.sleep(1)
    if differences := with_gateway(count_differences):
        verdict(False, f"the rolling upgrade has changed {differences} keys")


harness.BIN = OLD
with ByHand(servers=7, memory="512MiB", code="4+2", shards=4) as cluster:
    expected = with_gateway(load)
    if not CONTROL:
        try_the_rolling_upgrade()

    backup, config = cluster.dir / "upgrade.backup", cluster.dir / "cluster.toml"
    must(cluster, "backup", backup)
    saved = int(re.search(r"(\d+) keys", must(cluster, "restore", backup, check=True))[1])
    geometry = cluster.status()["geometry"]
    cluster.kill(*cluster.keepers, *cluster.servers)
    install(NEW)
    config.write_text('etcd_prefix = "tessera-2/"\n' + config.read_text())
    for node in cluster.servers + cluster.keepers:
        cluster.boot(node)
    shape = {"code": f"{geometry['k']}+{geometry['m']}", "shards": geometry["shards"]}
    until(lambda: cluster.run("create", **shape).returncode == 0, 20, "create")
    said = must(cluster, "restore", backup)
    restored = sum(int(re.search(pattern, said)[1]) for pattern in (r"restored (\d+)", r"(\d+) expired"))
    differences = with_gateway(count_differences)
    install(OLD)
    old_client = cluster.run("get", "item:1").returncode
verdict(
    not differences and restored == saved and old_client == 2,
    (
        f"{differences} of {KEYS} keys differ in value or expiry; {restored} of {saved} were restored or had"
        f" expired; an old client exits with {old_client}"
    ),
)
