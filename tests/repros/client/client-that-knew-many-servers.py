#!/usr/bin/env python3
"""A client that has outlived 150 servers, and was idle while its key's group was drained and stopped, is
served again within 10 s.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import CONTROL, Cluster, verdict

CLIENT = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client({.timeout = std::chrono::seconds(1)});
  for (std::string key; std::getline(std::cin, key);)
    std::cout << tessera_status_name(client.get(key).status) << std::endl;
}
"""


def answers(client, keys=range(16)):
    for key in keys:
        print(key, file=client.stdin, flush=True)
        if client.stdout.readline().strip() != "absent":
            return False
    return True


with Cluster(servers=10, groups=2, shards=2, memory="256MiB") as cluster:
    old = [s["address"] for s in cluster.status()["servers"] if s["group"] == 1]
    program_file = cluster.build(CLIENT)
    clients = [
        cluster.spawn(program_file, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        for _ in range(16)
    ]
    for _ in range(0 if CONTROL else 3):  # Years of replaced machines.
        servers = [cluster.extra_server() for _ in range(50)]
        addresses = [address for _, address in servers]
        for words in ("add-server", "--group", 1), ("drain",), ("remove-server",):
            cluster.run(*words, *addresses).check_returncode()
            assert all(map(answers, clients))
        for process, _ in servers:
            process.kill()
    assert all(map(answers, clients))
    cluster.run("drain", *old, timeout_s=10).check_returncode()
    cluster.run("remove-server", *old).check_returncode()
    for address in old:
        cluster.signal(cluster.node_at(address))

    def wait_of(client, key):
        start = time.monotonic()
        while not answers(client, [key]) and time.monotonic() - start < 25:
            pass
        return round(time.monotonic() - start, 1)

    waits = sorted(ThreadPoolExecutor(len(clients)).map(wait_of, clients, range(16)))
verdict(waits[-1] < 10, f"seconds until each client was served again, up to 25: {waits}")
