#!/usr/bin/env python3
# Marks: test
"""The answer to an applied put carries the expiry of the value that it wrote, also when other clients
write the key.

Promise: `expires_at_ms` of tessera_result in tessera.h ("Of that value: Unix time, or 0 for never"),
and C36. No fault is needed. Four clients put one key with a life of an hour. Some answers say that the
value never expires.

Cause: a put that counts as overwritten has its whole result cleared (src/store/write_doubt.cpp:80).
Only the version is documented as zero then. A put that its own client replaces at once does report its
expiry (src/store/plan.cpp:63).
"""


from lib.harness import CONTROL, Cluster, verdict

PUTS = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  const bool shared = argv[1][0] == '1';
  std::atomic<int> applied = 0, never = 0;
  std::vector<std::thread> writers;
  for (int n = 0; n < 4; ++n)
    writers.emplace_back([&, key = "session:" + std::to_string(shared ? 0 : n)] {
      tessera::Client client;
      for (int left = 1000; left > 0; --left) {
        if (client.submit(tessera::Request::put(key, "state").expire_after(1h))) std::exit(2);
        const tessera_result result = client.poll(tessera::Client::kWhileInFlight)[0];
        if (result.status == TESSERA_OK) ++applied, never += result.expires_at_ms == 0;
      }
    });
  for (std::thread& writer : writers) writer.join();
  std::printf("[%d, %d]\n", never.load(), applied.load());
}
"""

with Cluster(memory="256MiB") as cluster:
    never, applied = cluster.output(cluster.build(PUTS), int(not CONTROL))
verdict(
    not never, f"{never} of {applied} applied puts with a life of an hour answered that they never expire"
)
