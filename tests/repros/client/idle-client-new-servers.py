#!/usr/bin/env python3
"""A client that was idle while the cluster moved to new servers works again within 10 s, once its
configuration file names them.
"""

import subprocess
import time

from lib.harness import CONTROL, Cluster, verdict

CLIENT = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client({.timeout = std::chrono::seconds(2), .io_thread = true});
  for (std::string key; std::getline(std::cin, key);) {
    const tessera::Answer answer = client.get(key);
    std::cout << (answer.found() ? answer.value : answer.message) << std::endl;
  }
}
"""


def get(key):
    print(key, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


with Cluster(servers=5, memory="256MiB") as cluster:
    cluster.run("put", "greeting", "hello").check_returncode()
    client = cluster.spawn(cluster.build(CLIENT), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert get("greeting") == "hello"
    old, new = cluster.by_duty(), [cluster.extra_server()[1] for _ in range(5)]
    cluster.run("add-server", *new, timeout_s=10).check_returncode()
    cluster.run("drain", *old, timeout_s=20).check_returncode()
    if CONTROL:
        get("greeting")  # It hears of the new servers from an old one.
    cluster.run("remove-server", *old).check_returncode()
    config = cluster.dir / "cluster.toml"
    config.write_text(
        config.read_text().partition("[[server]]")[0] + "".join(f'[[server]]\naddress = "{a}"\n' for a in new)
    )
    for address in old:
        cluster.signal(cluster.node_at(address))
    assert cluster.run("get", "greeting").stdout.strip() == b"hello"
    start = time.monotonic()
    while (answer := get("greeting")) != "hello" and time.monotonic() - start < 20:
        pass
    waited = time.monotonic() - start
verdict(answer == "hello" and waited < 10, f"after {waited:.1f} s the client that was idle gets: {answer}")
