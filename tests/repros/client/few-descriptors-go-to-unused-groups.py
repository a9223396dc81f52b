#!/usr/bin/env python3
"""A client that has descriptors enough for its key's group is served, as in 0.3.0.

A client dials every group as it opens, and must give those descriptors up.
Eight groups of three, and a limit of 16 open files. In the control the limit is 64.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
CLIENT = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
int main(int, char** words) {
  tessera::Client client;
  std::printf("%d", client.call(tessera::Request::put(words[1],
      "1").timeout(std::chrono::seconds(2))).status);
}"""
with Cluster(servers=24, groups=8, code="2+1", shards=8, memory="256MiB") as cluster:
    limited = "prlimit", f"--nofile={64 if CONTROL else 16}", cluster.build(CLIENT)
    failed = sum(cluster.output(*limited, f"k{n}") != 0 for n in range(16))
verdict(not failed, f"{failed} of 16 clients could not put their one key")
