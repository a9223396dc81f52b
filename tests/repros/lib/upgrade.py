"""Moves a loaded cluster of an earlier release to this build, by the steps of the changelog. Before that, it
tries a rolling upgrade, which must stop with every key intact. `--control` leaves that out.
"""

import re
import subprocess
import time
from pathlib import Path

from lib import harness
from lib.byhand import ByHand
from lib.game import compile_game, finish_game, start_game
from lib.harness import CONTROL, Resp, until, value_of, verdict
from lib.membership import must

KEYS, FAR_AHEAD = 20_000, int(time.time() * 1000) + 3_600_000


def install(cluster, programs):
    harness.BIN, cluster.tessera = programs, str(programs / "tessera")


def restart(cluster, *nodes):
    cluster.kill(*nodes)
    for node in nodes:
        cluster.boot(node)


def roll(cluster: ByHand, release: Path, *nodes: str) -> None:
    """Installs that release, and restarts the nodes one by one."""
    install(cluster, release)
    for node in nodes:
        cluster.processes[node].terminate()
        cluster.processes[node].wait()
        cluster.boot(node)
        cluster.wait_whole(60)


def leave_format_3(cluster: ByHand, last: Path, new: Path) -> None:
    """Takes a cluster of 0.3.1 through `last`, which is 0.4.0, to this release. No client may be running."""
    roll(cluster, last, *cluster.keepers)
    until(lambda: cluster.run("upgrade", timeout_s=60).returncode == 0, 120, "0.4.0 turns format 4 on")
    roll(cluster, new, *cluster.keepers)


def with_gateway(cluster, work, *arguments):
    store = Resp(cluster.gateway(unordered=True, threads=1))
    gateway = cluster.children[-1]
    result = work(store, *arguments)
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


def count_differences(store, expected):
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


def leases(cluster):
    address = cluster.ips[cluster.etcds[0]] + ":2379"
    listed = subprocess.check_output(["etcdctl", "--endpoints", address, "lease", "list"], text=True)
    return set(listed.splitlines()[1:])


def try_the_rolling_upgrade(cluster, old, new, expected):
    address = cluster.home()  # A server without data may be stopped even with no keeper.
    install(cluster, new)
    cluster.kill(*cluster.keepers)
    if not (of_the_dead := leases(cluster)):
        raise SystemExit("etcd does not list the old keepers")
    for node in cluster.keepers:
        cluster.boot(node)
    time.sleep(3)  # For the new keepers to announce themselves, if they do.
    until(lambda: not leases(cluster) & of_the_dead, 20, "etcd has dropped the killed keepers")
    expect_refusal("a new keeper", (cluster.dir / "keeper-0.log").read_bytes())
    for words in ["get", "item:1"], ["ok-to-stop", address, "--wait", "--timeout-s", 20], ["create"]:
        done = cluster.run(*words)
        expect_refusal(f"the new {words[0]}", done.stdout + done.stderr, done.returncode)
    install(cluster, old)
    if cluster.run("ok-to-stop", address).returncode == 0:
        verdict(False, "the old ok-to-stop counts on the new keepers")

    # With the old keepers and commands, servers come back in the new release for as long as that is allowed.
    restart(cluster, *cluster.keepers)
    must(cluster, "wait", timeout_s=30)
    for node in cluster.servers:
        if cluster.run("ok-to-stop", cluster.addresses[node], wait=True, timeout_s=10).returncode:
            break
        install(cluster, new), restart(cluster, node), install(cluster, old)
        time.sleep(1)
    if differences := with_gateway(cluster, count_differences, expected):
        verdict(False, f"the rolling upgrade has changed {differences} keys")


def runs_with_this_library(cluster: ByHand, old: Path, new: Path) -> bool:
    """Whether a program that was compiled against the old headers works with the new library."""
    game = compile_game(old, cluster.dir / "game")
    runs = [finish_game(start_game(cluster, new, game, verb, 1000)) for verb in ("load", "verify")]
    return not any(run["failed"] or run["wrong"] for run in runs)


def reads_its_file(old: Path, new: Path) -> bool:
    """Whether this build takes the file that the old `up` writes. It then gets as far as the servers."""
    harness.BIN = old
    with harness.Cluster(memory="256MiB") as cluster:
        install(cluster, new)
        done = cluster.run("status")
        install(cluster, old)
    return bool(done.returncode == 0 or b"changelog" in done.stderr.lower())


def check_upgrade_from(old, has_format_3=False):
    new, harness.BIN = harness.BIN, old
    with ByHand(servers=7, memory="512MiB", code="4+2", shards=4) as cluster:
        expected = with_gateway(cluster, load)
        if not CONTROL and not has_format_3:
            try_the_rolling_upgrade(cluster, old, new, expected)

        backup, config = cluster.dir / "upgrade.backup", cluster.dir / "cluster.toml"
        must(cluster, "backup", backup)
        saved = int(re.search(r"(\d+) keys", must(cluster, "restore", backup, check=True))[1])
        geometry = cluster.status()["geometry"]
        cluster.kill(*cluster.keepers, *cluster.servers)
        install(cluster, new)
        config.write_text('etcd_prefix = "tessera-3/"\n' + config.read_text())
        for node in cluster.servers + cluster.keepers:
            cluster.boot(node)
        shape = {"code": f"{geometry['k']}+{geometry['m']}", "shards": geometry["shards"]}
        until(lambda: cluster.run("create", **shape).returncode == 0, 20, "create")
        said = must(cluster, "restore", backup)
        restored = sum(int(re.search(pattern, said)[1]) for pattern in (r"restored (\d+)", r"(\d+) expired"))
        differences = with_gateway(cluster, count_differences, expected)
        compatible = runs_with_this_library(cluster, old, new)
        install(cluster, old)
        old_client = cluster.run("get", "item:1").returncode
    if not compatible or not reads_its_file(old, new):
        verdict(False, f"the old release's {'configuration' if compatible else 'program'} does not work")
    verdict(
        not differences and restored == saved and old_client == (3 if has_format_3 else 2),
        (
            f"{differences} of {KEYS} keys differ in value or expiry; {restored} of {saved} were restored"
            f" or had expired; an old client exits with {old_client}"
        ),
    )
