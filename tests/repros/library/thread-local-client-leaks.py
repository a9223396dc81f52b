#!/usr/bin/env python3
"""A client that a thread keeps in a thread_local pointer gives its memory back when the thread ends."""


from lib.harness import CONTROL, Cluster, verdict

THREADS = 300
PROGRAM = r"""
#include <cstdio>
#include <fstream>
#include <tessera/tessera.hpp>
#include <thread>

long resident_mib() {
  long size, pages;
  std::ifstream("/proc/self/statm") >> size >> pages;
  return pages / 256;
}

int main(int, char** argv) {
  const bool closes_early = argv[2][0] == '1';
  long before = 0, wrong = 0;
  for (int n = -20; n < std::stoi(argv[1]); ++n) {
    if (n == 0) before = resident_mib();
    std::thread([&] {  // A pool's worker, which ends when it has been idle.
      thread_local std::unique_ptr<tessera::Client> client;
      if (!client) client = std::make_unique<tessera::Client>();
      wrong += !client->put("player:ann", "sword").found() || client->get("player:ann").value != "sword";
      if (closes_early) client.reset();
    })
        .join();
  }
  std::printf("{\"grown\": %ld, \"wrong\": %ld}\n", resident_mib() - before, wrong);
}
"""

with Cluster(memory="256MiB") as cluster:
    result = cluster.output(cluster.build(PROGRAM), THREADS, int(CONTROL))
verdict(
    result["grown"] < 32 and not result["wrong"],
    f"the process grew by {result['grown']} MiB over {THREADS} threads, one after another",
)
