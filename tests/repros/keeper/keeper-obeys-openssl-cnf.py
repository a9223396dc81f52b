#!/usr/bin/env python3
# Marks: test
"""A machine's openssl.cnf, which clients and memory servers ignore, does not stop its keepers either.

The file caps TLS at 1.2, and asks for FIPS algorithms, which leave out X25519. In the control it is empty.
"""

import time

from lib.harness import CONTROL, Cluster, verdict
from lib.membership import census, start_again, tally

SETTINGS = """openssl_conf = init
[init]
alg_section = algorithms
ssl_conf = ssl
[algorithms]
default_properties = fips=yes
[ssl]
system_default = defaults
[defaults]
MaxProtocol = TLSv1.2
"""

with Cluster(memory="256MiB") as cluster:
    cluster.fill("k", 100, 100)
    config = cluster.dir / "cluster.toml"  # Between machines this is the default.
    config.write_text('encryption = "always"\n' + config.read_text())
    (cluster.dir / "openssl.cnf").write_text("" if CONTROL else SETTINGS)
    cluster.env["OPENSSL_CONF"] = str(cluster.dir / "openssl.cnf")
    for keeper in [node for node in cluster.pids if node.startswith("keeper")]:
        start_again(cluster, cluster.signal(keeper))
    del cluster.env["OPENSSL_CONF"]
    time.sleep(5)
    cluster.signal(cluster.node_at(cluster.home()))
    after = census(cluster, "get", "k", 100, 100)
verdict(set(after) == {"="}, f"10 s after the home's death: {tally(after)}")
