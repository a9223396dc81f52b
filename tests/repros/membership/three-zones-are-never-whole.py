#!/usr/bin/env python3
# Marks: test
"""A healthy 4+2 cluster in three zones is whole, so that `tessera wait` returns and no alert fires.

One at 8+2 says why it is not, and is refused if the operator asks to survive a zone.
The control has nine racks.
"""

from lib.harness import CONTROL, Cluster, verdict

with Cluster(servers=10, code="8+2", racks=3, memory="256MiB") as cluster:
    weak, advice = cluster.status(), cluster.run("status").stdout.decode()
    asked = [
        cluster.run("tune", survive_racks=1),
        cluster.run("up", dir=cluster.dir / "new", servers=10, code="8+2", racks=3, survive_racks=1),
    ]
    cluster.run("down", dir=cluster.dir / "new")
warned = not weak["whole"] and weak.get("lacks_racks") and "--code 4+2" in advice
refused = all(done.returncode == 2 and b"--code 4+2" in done.stderr for done in asked)

with Cluster(servers=9, code="4+2", racks=9 if CONTROL else 3, memory="1GiB") as cluster:
    cluster.bench(keys=20_000, clients=2, rate=1000, seconds=3)
    waited, whole = cluster.run("wait", timeout_s=15).returncode, cluster.status()["whole"]
verdict(
    whole and waited == 0 and warned and refused,
    f"at 4+2 whole is {whole}, and wait exits with {waited};"
    f" 8+2 is warned of: {warned}, and refused: {refused}",
)
