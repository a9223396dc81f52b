#!/usr/bin/env python3
"""A put of a key that nobody else writes returns the version of its value, also through a failover, so its
owner's next conditional save works.

Promise: C29 and C30. tessera.h: a write gets the all-zero version "when a concurrent write has replaced
its value already". Trigger: one client, the only writer, puts its keys again and again with blocking
calls. One memory server is killed. Cause: src/store/write.cpp:103 asks whether a newer plain put has
been published before :106 asks what became of this write's own record. After a replay the newer put is
that very record (src/store/write_doubt.cpp:50-52), and the write counts as overwritten by itself
(:78-82).
"""


from lib.harness import CONTROL, Cluster, verdict

OWNER = r"""
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  const int home = std::stoi(argv[1]);  // 0 in the control.
  std::atomic<long> puts = 0, zero = 0, deposed = 0;
  const auto end = steady_clock::now() + 1500ms;
  std::vector<std::jthread> owners;
  for (int n = 0; n < 16; ++n) {
    owners.emplace_back([&, key = "match:" + std::to_string(n)] {
      tessera::Client client;
      for (long tick = 0; steady_clock::now() < end; ++tick) {
        const tessera::Answer put = client.put(key, std::to_string(tick));
        if (put.status != TESSERA_OK) continue;
        ++puts;
        if (put.version != tessera_version{} || client.get(key).value != std::to_string(tick)) continue;
        ++zero;
        deposed += client.put_if_version(key, "next", put.version).status == TESSERA_CONFLICT;
      }
    });
  }
  std::this_thread::sleep_for(500ms);
  if (home) kill(home, SIGKILL);
  owners.clear();
  std::printf("[%ld, %ld, %ld]\n", puts.load(), zero.load(), deposed.load());
}
"""

total = [0, 0, 0]
for _ in range(4):
    with Cluster(memory="256MiB", shards=1) as cluster:
        figures = cluster.output(
            cluster.build(OWNER), 0 if CONTROL else cluster.pids[cluster.node_at(cluster.home())]
        )
    total = [a + b for a, b in zip(total, figures)]
    if total[1]:
        break
verdict(
    not total[1],
    (
        f"{total[1]} of {total[0]} puts got the all-zero version although their value stood, and"
        f" {total[2]} next saves got a conflict"
    ),
)
