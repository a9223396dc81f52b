#!/usr/bin/env python3
"""A full cluster keeps its room for one lost server, also when that was the home of its largest index.

Six servers at 4+1 take small keys of one place, and then ordinary values until puts are refused. Writers go
on trying. The home of that place crashes, and its keeper with it. The cluster must take no more than it has
room for, and become whole again. In the control that shard's standby crashes instead.

Only a shard's home has its footprint. From that server's crash until the new home's first report, the other
shards sized the berths by their own copies. They took puts again, and filled the room for the rebuild.
"""

import subprocess
import sys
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

with Cluster(servers=6, memory="256MiB", shards=4, most_shards=16) as cluster:
    client = cluster.build(PROGRAM)
    if cluster.output(client, "put", "score:", "{@1}", 400_000, 20) != {"ok": 400_000}:
        sys.exit("the keys did not load")
    time.sleep(3)
    if cluster.load("put", "inventory:", 200_000, 8000)["failure"] != "full":
        sys.exit("the cluster did not fill")
    for place in ("{@0}", "{@2}", "{@3}"):
        assert "full" in cluster.output(client, "put", "rest:", place, 40_000, 8000)
    time.sleep(3)
    before = cluster.status()
    shard = before["shards"][1]
    writers = [
        cluster.spawn(client, "put", "more:", place, 10**9, 8000, stdout=subprocess.DEVNULL)
        for place in ("{@0}", "{@2}", "{@3}")
    ]
    cluster.signal(shard["keeper"].partition("#")[0])
    cluster.signal(cluster.node_at(shard["standbys"][0] if CONTROL else shard["home"]))
    time.sleep(6)
    for writer in writers:
        writer.kill()
    cluster.run("wait", timeout_s=30)
    after = cluster.status()
verdict(
    after["whole"] and after["live_bytes"] < 1.1 * before["live_bytes"],
    f"it was full at {before['live_bytes'] >> 20} of {before['usable_bytes'] >> 20} MiB; after the crash it "
    f"had {after['live_bytes'] >> 20} MiB, was whole: {after['whole']}, and could lose {after['can_lose']}",
)
