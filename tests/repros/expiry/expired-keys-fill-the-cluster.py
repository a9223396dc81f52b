#!/usr/bin/env python3
# Marks: quiet
"""Keys that have expired never make a cluster refuse puts as full.

Two games make 160,000 keys of 200 bytes a second in one shard. Each key lives for 2 s, so the live ones take
an eighth of the room. With `--control` the keys have no expiry, and the games delete them after 2 s. It
needs four cores. On 2aa71e1 a keeper deletes expired keys one by one, more slowly than they come.
"""

import json
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <poll.h>
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono;
using tessera::Request;
int main(int, char** argv) {
  constexpr uint64_t kRate = 80000;
  const bool deletes = argv[2][0] == '1';
  const std::string value(200, 'x');
  tessera::Client client;
  const auto began = steady_clock::now();
  uint64_t made = 0, erased = 0, flying = 0, full = 0;
  for (bool ending = false; !ending || flying;) {
    pollfd input{0, POLLIN};
    ending = ending || poll(&input, 1, flying ? 0 : 1) > 0;
    for (; !ending && flying < 2000 && made < (steady_clock::now() - began) / 10ms * kRate / 100; ++flying) {
      const bool erases = deletes && made > erased + 2 * kRate;
      const std::string key = argv[1] + std::to_string(erases ? erased : made);
      Request request = erases ? Request::erase(key) : Request::put(key, value);
      if (client.submit(deletes ? request : request.expire_after(2s)) != TESSERA_OK) break;
      ++(erases ? erased : made);
    }
    for (const tessera_result& result : client.poll(2ms)) --flying, full += result.status == TESSERA_FULL;
  }
  std::printf("[%lu, %lu]\n", made, full);
}"""

isolate()
with Cluster(memory="512MiB", shards=1, keepers=1) as cluster:
    games = [
        cluster.spawn(cluster.build(GAME), name, int(CONTROL), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for name in "ab"
    ]
    began, end, most_keys = time.monotonic(), time.monotonic() + 90, 0
    while time.monotonic() < end:
        time.sleep(0.5)
        most_keys = max(most_keys, (status := cluster.status())["keys"])
        end = min(end, time.monotonic() + 5) if status["full"] else end
    made, full = map(sum, zip(*(json.loads(game.communicate()[0]) for game in games), strict=True))
    took = time.monotonic() - began
verdict(
    not full,
    f"{full} of {made} puts in {took:.0f} s were refused as full; about 320,000 keys were alive at a time, "
    f"and the shard held up to {most_keys:,}",
)
