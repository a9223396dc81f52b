#!/usr/bin/env python3
"""After a power cut, `accept-loss` and a restore bring back any cluster that `create` has accepted.

docs/backup.md, "After a power cut". accept_listed_loss (src/admin/accept_loss.cpp) puts 28 bytes for each
shard into the spec, and 4 more for each of its members. edit_spec then has find_fault (src/format/spec.cpp)
weigh that against the room in a view, although View::follow leaves the losses out of views. So that 34
servers and 8 shards show it, their names and racks are about as long as `create` allows. The control has
short racks.
By arithmetic, ordinary names need about 500 servers with the default shards, or 750 shards in groups of ten.
"""

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, shadow, until, verdict
from lib.membership import census, must, tally

isolate()
names = [f"m{n:03}" + ("." + "x" * 60) * 4 + ".y" for n in range(34)]
shadow("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"127.0.2.{n} {h}\n" for n, h in enumerate(names, 1)))


class Racked(ByHand):
    def boot(self, node, members=None):
        file = self.dir / "cluster.toml"
        if "rack" not in (text := file.read_text()):
            for n, name in enumerate(names):
                text = text.replace(
                    f'{name}:7100"\n', f'{name}:7100"\nrack = "{n:0{2 if CONTROL else 250}}"\n'
                )
            file.write_text(text)
        super().boot(node, members)


with Racked(
    servers=34, addresses=[f"{h}:7100" for h in names], memory="1GiB", shards=8, silence_ms=2000
) as cluster:
    cluster.has_backup = True
    census(cluster, "put", "k", 20, 100)
    must(cluster, "backup", cluster.dir / "monday", threads=1)
    cluster.kill(*cluster.keepers, *cluster.servers)
    for node in cluster.servers + cluster.keepers:
        cluster.boot(node)
    until(lambda: b"for the operator" in cluster.run("get", "k0").stderr, 30, "keys wait for the operator")
    until(lambda: all(server["joined"] for server in cluster.status()["servers"]), 30, "the servers join")
    accepted = cluster.run("accept-loss", yes=True, timeout_s=30)
    cluster.run("restore", cluster.dir / "monday", keep_existing=True, without_archive=True, threads=1)
    letters = census(cluster, "get", "k", 20, 100)
verdict(
    set(letters) == {"="},
    f"accept-loss exits {accepted.returncode} {accepted.stderr[-90:]}; then {tally(letters)}",
)
