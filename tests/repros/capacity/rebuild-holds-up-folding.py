#!/usr/bin/env python3
"""After the crash of a server that holds only blocks, writes go on, however long the blocks take to
rebuild.

Promises: C16 (losing a holder of blocks alone pauses nothing), B5 and C14 (normal service within 10 s).
The trigger is one crash, on servers of 64 GiB or more, whose extents are 64 MiB, with a keeper whose
link carries 1 Gbit/s. The control has no crash, and the same link.

The mover's turn is meant to last 20 ms, but that is checked only between blocks
(src/upkeep/mover.cpp:132), and it begins three at once. So a shard folds nothing until its keeper has
read 3 x k x 64 MiB, and all of a keeper's shards do that together. The logs fill, and puts fail.
Servers take memory only as it is written: this needs about 8 GB, on a machine that lets a process map
64 GiB.
"""

import json
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

SECONDS = 25
# 4,000 puts a second of 8,000 bytes, a quarter of what the link carries, over 2,000 keys. Prints how many
# failed, and the longest wait.
WRITER = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  tessera::Client client;
  const std::string value(8000, 'v');
  long n = 0, failed = 0;
  std::string cause;
  duration<double> longest{};
  const auto end = steady_clock::now() + seconds(std::stoi(argv[1]));
  for (auto began = steady_clock::now(); began < end; began = steady_clock::now()) {
    std::vector<std::string> keys;
    for (int i = 0; i < 200; ++i) keys.push_back("match:" + std::to_string(n++ % 2000));
    std::vector<tessera::Request> puts;
    for (const std::string& key : keys) puts.push_back(tessera::Request::put(key, value));
    for (const auto& answer : client.call_all(puts)) {
      if (answer.status != TESSERA_OK) ++failed, cause = answer.message;
    }
    longest = std::max<duration<double>>(longest, steady_clock::now() - began);
    std::this_thread::sleep_until(began + 50ms);
  }
  std::printf("{\"puts\": %ld, \"failed\": %ld, \"longest\": %.2f, \"cause\": \"%s\"}\n", n, failed,
              longest.count(), cause.c_str());
}
"""

isolate()
with ByHand(memory="64GiB", apart=True, shards=4, log_size="32MiB") as cluster:
    cluster.kill("keeper-1")
    writer = cluster.build(WRITER)
    for part in range(8):
        until(lambda: not cluster.load("put", f"{part}:", 4200, 100_000)["failure"], 30, "the data is loaded")
    time.sleep(3)
    cluster.run("wait", timeout_s=10)
    subprocess.run("tc qdisc add dev keeper-0 root tbf rate 1gbit burst 1mb latency 5ms".split(), check=True)
    running = cluster.spawn(writer, SECONDS, stdout=subprocess.PIPE)
    time.sleep(3)
    holder = max(
        (s for s in cluster.status()["servers"] if not s["homes"] + s["standbys"]),
        key=lambda s: s["allocated_bytes"],
    )
    if not CONTROL:
        cluster.kill(cluster.node_at(holder["address"]))
    result = json.loads(running.communicate()[0])
    print(cluster.run("status").stdout.decode().partition("\n\n")[0])
    print("failovers:", (cluster.dir / "keeper-0.log").read_text().count("failover to"), "-", result["cause"])
verdict(
    not result["failed"] and result["longest"] < 5,
    f"{result['failed']} of {result['puts']} puts failed, and the longest wait was {result['longest']} s",
)
