#!/usr/bin/env python3
"""A keeper whose secret every server refuses says so, and passes for a working keeper neither in /health
nor in ok-to-stop.

Promises S5, O1, O22 and O49. Its copy of the secret was saved with a byte order mark. The other keeper
is then stopped, and a server once ok-to-stop allows it. The control's copy has only Windows line ends.
The last figure counts commands that exit with 3 for a wrong secret. On 7f6d071,
src/upkeep/prober.cpp:32 takes a refused secret for silence, and the only line that names it
(src/upkeep/tenure.cpp:321) comes after a claim, which never succeeds. src/cli/admin.cpp:34 and
src/cli/progress.cpp:120 give the wrong exit code.
"""

import http.client
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
with ByHand() as cluster:
    (cluster.dir / "copy").write_bytes(
        (b"" if CONTROL else b"\xef\xbb\xbf") + cluster.secret.encode() + b"\r\n"
    )
    (config := cluster.dir / "copy.toml").write_text(
        (cluster.dir / "cluster.toml").read_text().replace('"secret"', '"copy"')
    )
    newcomer = cluster.extra_server()[1]
    miscoded = [
        words[0]
        for words in (["create"], ["wait"], ["add-server", newcomer])
        if not CONTROL and cluster.run(*words, config=config).returncode != 2
    ]
    cluster.kill("keeper-1")
    with open(cluster.dir / "copy.log", "w") as log:
        keeper = cluster.spawn(
            *cluster.command("keeper", name="keeper-1", config=config, metrics="127.0.0.1:7101"), stderr=log
        )
    time.sleep(5)
    cluster.processes["keeper-0"].terminate(), cluster.processes["keeper-0"].wait()
    time.sleep(4)
    misled = [] if b"secret" in (cluster.dir / "copy.log").read_bytes() else ["its log"]
    if keeper.poll() is None:
        link = http.client.HTTPConnection("127.0.0.1", 7101, timeout=5)
        link.request("GET", "/health")
        misled += ["/health"] * (link.getresponse().status == 200)
    misled += ["ok-to-stop"] * (cluster.run("ok-to-stop", cluster.home()).returncode == 0)
    # With no keeper that the servers take, not even the puts before the death would work.
    waited = cluster.failover_seconds(12) if CONTROL else None
if waited is not None:
    verdict(
        not miscoded,
        (
            f"service {waited:.1f} s after a server's death; {len(miscoded)} of 3 commands have the wrong"
            " exit code"
        ),
    )
verdict(
    not misled and not miscoded,
    (
        f"no warning from: {', '.join(misled) or 'nothing'}; {len(miscoded)} of 3"
        " commands have the wrong exit code"
    ),
)
