#!/usr/bin/env python3
# Marks: open
"""While some records are unreadable, a key that was never written is absent and can be put.

Promise: C20. docs/promises.md: "Affected keys give TESSERA_LOST ... Other keys work." Trigger: two
servers that hold only blocks die at m = 1. The index and the log are intact. The control kills one.
Cause: a slot tells only a 15-bit fingerprint of its key. If one in the new key's buckets matches and
its record is unreadable, src/store/write_lookup.cpp:66-76 cannot rule it out, and gives LOST. The same
keys fail at every try, until accept-loss.
"""

import sys
import time

from lib.harness import CONTROL, Cluster, isolate, until, verdict

isolate()
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
using tessera::Request;

int main() {
  tessera::Client client;
  std::vector<std::string> keys, lost;
  for (int n = 0; n < 200000; ++n) keys.push_back("new:" + std::to_string(n));
  const auto run = [&](const std::vector<std::string>& some, bool puts) {
    std::vector<Request> requests;
    for (const std::string& key : some) requests.push_back(puts ? Request::put(key, "1") : Request::get(key));
    std::vector<std::string> failed;
    const auto answers = client.call_all(requests);
    for (size_t n = 0; n < some.size(); ++n)
      if (answers[n].status == TESSERA_LOST) failed.push_back(some[n]);
    return failed;
  };
  lost = run(keys, true);
  std::printf("[%zu, %zu, %zu, %zu]\n", keys.size(), lost.size(), run(lost, true).size(),
              run(lost, false).size());
}
"""

with Cluster(memory="512MiB", shards=1) as cluster:
    game = cluster.build(GAME)
    if cluster.load("put", "old", 400_000, 100)["failure"]:
        sys.exit("the keys did not load")
    time.sleep(3)
    until(lambda: cluster.status()["log_bytes"] == 0, 15, "the log is folded")
    for address in cluster.by_duty()[: 1 if CONTROL else 2]:
        cluster.signal(cluster.node_at(address))
    time.sleep(2)
    count, lost, again, gets = cluster.output(game)
verdict(
    not lost,
    (
        f"{lost} of {count} puts of keys that were never written answered LOST; {again} of those did again,"
        f" and {gets} gets of them"
    ),
)
