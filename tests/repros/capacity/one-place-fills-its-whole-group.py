#!/usr/bin/env python3
# Marks: open
"""Each shard fills on its own, so a few keys of one place do not stop the puts of empty shards.

No server fails. A cluster with 900 MiB of room takes 10 MiB of small keys of one place. Each of its other
three shards must then take 20 MiB. The control leaves the place off the same keys.

The place makes one index eight times as large as its keys need. Every berth of every server is as large as
that copy, although a server can hold only one of those, so no room was left for any shard's blocks.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
PROGRAM = r"""
// put|get PREFIX SUFFIX COUNT SIZE. Prints how many requests ended with each status.
#include <iostream>
#include <map>
#include <tessera/tessera.hpp>
int main(int, char** argv) {
  const bool put = argv[1] == std::string("put");
  const size_t count = std::stoul(argv[4]), batch = 4000;
  const std::string value(std::stoul(argv[5]), 'v');
  tessera::Client client;
  std::map<std::string, long> ended;
  for (size_t first = 0; first < count; first += batch) {
    std::vector<std::string> keys;
    for (size_t n = first; n < std::min(count, first + batch); ++n)
        keys.push_back(argv[2] + std::to_string(n) + argv[3]);
    std::vector<tessera::Request> requests;
    for (const std::string& key : keys)
      requests.push_back(put ? tessera::Request::put(key, value) : tessera::Request::get(key));
    for (const auto& answer : client.call_all(requests)) ++ended[tessera_status_name(answer.status)];
  }
  for (char before = '{'; const auto& [status, number] : ended)
    std::cout << std::exchange(before, ',') << '"' << status << "\":" << number;
  std::cout << '}';
}
"""
PLACE = "{#1}" if CONTROL else "{@1}"

with Cluster(memory="384MiB", shards=4, most_shards=32) as cluster:
    client = cluster.build(PROGRAM)
    cluster.output(client, "put", "s:", PLACE, 520_000, 8)
    time.sleep(5)
    status = cluster.status()
    others = [cluster.output(client, "put", "match:", f"{{@{n}}}", 2500, 8000) for n in (0, 2, 3)]
verdict(
    others == [{"ok": 2500}] * 3,
    f"with {status['live_bytes'] >> 20} MiB stored, {status['usable_bytes'] >> 20} were usable, and the "
    f"other shards' puts ended as {others}",
)
