#!/usr/bin/env python3
# Marks: test
"""A mark ends at its expiry, and a second mark does not extend it, so a put on its version is refused
afterwards.

Promise C42. No fault is needed. Each key is marked for 100 ms, and half a second later a put on the
mark's version is applied, if (a) a second mark, for a minute, was submitted in the same poll, or (b)
the key was once written with a request id and then deleted.

Cause: (a) marks that share a plan get the longest of their expiries (src/store/plan.cpp:80). (b) A mark
takes the version of the record that keeps a deleted key's ids, which lasts 15 minutes
(src/store/plan.cpp:110).
"""


from lib.harness import CONTROL, Cluster, verdict

MARKS = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;
using tessera::Request;

int main(int, char** argv) {
  const bool trigger = argv[1][0] == '1';
  tessera::Client client;
  tessera_version twice{};
  if (client.submit(Request::mark("twice", 100ms).tag(1)) ||
      (trigger && client.submit(Request::mark("twice", 60s).tag(2))))
    return 2;
  for (int left = 1 + trigger; left > 0;) {
    for (const tessera_result& result : client.poll(tessera::Client::kWhileInFlight))
      twice = result.tag == 1 ? result.version : twice, --left;
  }
  if (client.call(Request::mark("twice", 60s)).version != twice) return 2;

  if (client.call(Request::put("deleted", "x").request_id(trigger ? "order-1" : "")).status ||
      client.erase("deleted").status)
    return 2;
  const tessera_version deleted = client.call(Request::mark("deleted", 100ms)).version;

  std::this_thread::sleep_for(500ms);
  std::printf("[%d, %d]\n", !client.put_if_version("twice", "late", twice).status,
              !client.put_if_version("deleted", "late", deleted).status);
}
"""

with Cluster(memory="256MiB") as cluster:
    twice, deleted = cluster.output(cluster.build(MARKS), int(not CONTROL))
verdict(
    not twice and not deleted,
    (
        f"{twice + deleted} of 2 marks of 100 ms still held after 500 ms (marked twice: {twice}; deleted with"
        f" an id: {deleted})"
    ),
)
