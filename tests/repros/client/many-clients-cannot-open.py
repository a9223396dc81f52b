#!/usr/bin/env python3
# Marks: quiet
"""On eight cores, 1,800 clients that open at the same moment all succeed, with the default settings.

The control has 100.
"""

import os

from lib.harness import CONTROL, Cluster, verdict

FLEET = r"""
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>

int main(int, char** argv) {
  int gate[2], failed = 0;
  if (pipe(gate) != 0) return 2;
  for (int left = std::stoi(argv[1]); left > 0; --left) {
    if (fork() != 0) continue;
    close(gate[1]);
    if (char none; read(gate[0], &none, 1) != 0) _exit(1);
    tessera::Client client;
    if (!client.is_open()) std::fprintf(stderr, "%s\n", client.last_error());
    _exit(!client.is_open());
  }
  close(gate[1]);
  for (int status; wait(&status) > 0;) failed += status != 0;
  std::printf("%d\n", failed);
}
"""

CLIENTS = 100 if CONTROL else 1800
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
with Cluster(servers=20, code="8+1", memory="256MiB") as cluster:
    failed = cluster.output(cluster.build(FLEET), CLIENTS)
verdict(not failed, f"{failed} of {CLIENTS} clients could not open")
