#!/usr/bin/env python3
# Marks: quiet
"""While shards move to further homes as planned, no write fails or waits over 250 ms."""

import json
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, verdict

# Each process rewrites keys that no other touches.
WRITER = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono;

struct Key {
  std::string name;
  tessera_version version{};
  bool busy = false;
  steady_clock::time_point since;
};

int main(int, char** argv) {
  tessera::Client client;
  const std::string value(1000, 'x');
  std::vector<Key> keys(40);
  for (size_t i = 0; i < keys.size(); ++i)
    keys[i].name = argv[1] + std::to_string(i), keys[i].version = client.put(keys[i].name, value).version;
  long longest = 0, failed = 0, waiting = 0;
  const auto end = steady_clock::now() + seconds(std::stoi(argv[2]));
  for (auto due = steady_clock::now(); due < end || waiting > 0; due += 40ms) {
    while (steady_clock::now() < due) {
      for (const tessera_result& result : client.poll(ceil<microseconds>(due - steady_clock::now()) + 1us)) {
        Key& key = keys[result.tag];
        if (key.since > end - seconds(std::stoi(argv[2]) - 2))
          longest = std::max<long>(longest, (steady_clock::now() - key.since) / 1ms);
        key.version = result.version, key.busy = result.status != TESSERA_OK;
        failed += key.busy, --waiting;
      }
    }
    for (size_t i = 0; i < keys.size() && due < end; ++i) {
      if (keys[i].busy) continue;
      keys[i].since = due;
      keys[i].busy =
          client.submit(tessera::Request::put(keys[i].name, value).if_version(keys[i].version).tag(i)) ==
          TESSERA_OK;
      ++(keys[i].busy ? waiting : failed);
    }
  }
  std::printf("[%ld, %ld]\n", longest, failed);
}
"""

with Cluster(servers=8, memory="1GiB", homes=1) as cluster:
    writer, homes = cluster.build(WRITER), lambda: {shard["home"] for shard in cluster.status()["shards"]}
    writers = [cluster.spawn(writer, f"writer{n}:", 16, stdout=subprocess.PIPE) for n in range(48)]
    time.sleep(4)
    before = homes()
    if not CONTROL:
        cluster.run("tune", homes=2 * len(before)).check_returncode()
    waits, failures = zip(*(json.loads(each.communicate()[0]) for each in writers))
    if not CONTROL and homes() == before:
        sys.exit("no shard moved")
verdict(
    max(waits) <= 250 and not sum(failures),
    f"longest write {max(waits)} ms (goal 250), {sum(failures)} refused or failed",
)
