#!/usr/bin/env python3
# Marks: test root
"""A request rides out a loss of under 3 s, however long it had already waited, as it does when it had not
waited.

A client cannot reach the home for 4 s, so its get waits. Just before that ends, the home and its
standby pause for about 2 s. --control leaves out the 4 s. It needs root.

On 7f6d071, src/store/lookup.cpp:221 counts kLostAfter ("a loss that lasts this long") from the start of
the request.
"""

import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
CLIENT = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  std::cout << client.put("k", "v").status << std::endl;
  std::cin.get();
  const auto start = std::chrono::steady_clock::now();
  const tessera::Answer got = client.call(tessera::Request::get("k").timeout(std::chrono::seconds(15)));
  std::cout << tessera_status_name(got.status) << ' '
            << (std::chrono::steady_clock::now() - start) / std::chrono::milliseconds(1) << std::endl;
}
"""


def nft(rules):
    return subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


with Cluster(memory="256MiB", shards=1) as cluster:
    client = cluster.spawn(
        cluster.build(CLIENT), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=1234
    )
    assert client.stdout.readline() == "0\n"
    shard = cluster.status()["shards"][0]
    copies = [cluster.node_at(address) for address in (shard["home"], *shard["standbys"])]
    nft(
        "table ip t { chain c { type filter hook output priority 0; meta skgid 1234 tcp dport %s reject with"
        " tcp reset; }; }\n" % shard["home"].rpartition(":")[2]
    )
    client.stdin.write("\n"), client.stdin.flush()
    time.sleep(0.1 if CONTROL else 4)
    paused_at = time.monotonic()
    for node in copies:
        cluster.signal(node, signal.SIGSTOP)
    nft("delete table ip t")
    logs = list((cluster.dir / "logs").glob("keeper*"))
    until(
        lambda: any("no server with its index" in log.read_text() for log in logs),
        10,
        "a keeper marks the shard as stranded",
    )
    time.sleep(1.5)
    for node in copies:
        cluster.signal(node, signal.SIGCONT)
    pause = time.monotonic() - paused_at
    status, waited = client.stdout.readline().split()
    intact = cluster.run("get", "k").stdout == b"v"
verdict(
    status == "ok" and intact,
    (
        f"with a pause of {pause:.1f} s the get ended as '{status}' after {waited} ms of its 15000; the value"
        f" is {'intact' if intact else 'gone'}"
    ),
)
