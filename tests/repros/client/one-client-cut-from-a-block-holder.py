#!/usr/bin/env python3
"""A client that cannot reach one server, which holds only blocks and which all others reach, has no
request fail or wait over 2 s.
"""

import json
import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

isolate()
SECONDS = 30
# Gets and writes of shared keys, some of them hot, one at a time or in batches.
CLIENT = r"""
#include <cmath>
#include <cstdio>
#include <random>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  const int batch = std::stoi(argv[1]), rate = std::stoi(argv[2]);
  tessera::Client client({.timeout = 10s});
  std::mt19937 random(std::random_device{}());
  const std::string value(800, 'x');
  double longest = 0;
  long done = 0, failed = 0;
  for (const auto end = steady_clock::now() + seconds(std::stoi(argv[3])); steady_clock::now() < end;
       done += batch) {
    std::vector<std::string> keys(batch);
    std::vector<Request> requests;
    for (std::string& key : keys) {
      const bool cold = random() % 8 == 0;
      key = cold ? "cold" + std::to_string(random() % 200'000)
                 : "hot" + std::to_string(int(std::pow(50'000, random() / 4294967296.0)));
      requests.push_back(cold || random() % 2 ? Request::get(key) : Request::put(key, value));
    }
    const auto began = steady_clock::now();
    for (const auto& answer : client.call_all(requests)) failed += !answer.found() && !answer.absent();
    longest = std::max(longest, duration<double>(steady_clock::now() - began).count());
    std::this_thread::sleep_until(began + 1'000'000us * batch / rate);
  }
  std::printf("{\"done\": %ld, \"failed\": %ld, \"longest\": %f}\n", done, failed, longest);
}
"""

with ByHand(clients=5, memory="1GiB", apart=True, homes=1) as cluster:
    cluster.load("put", "cold", 200_000, 1200)
    client = cluster.build(CLIENT)
    loads = [
        cluster.spawn(*cluster.inside[node], client, batch, rate, SECONDS, stdout=subprocess.PIPE)
        for node in cluster.clients
        for batch, rate in ((1, 500), (192, 2000))
    ]
    time.sleep(6)
    if not CONTROL:
        status = cluster.status()
        copies = {address for shard in status["shards"] for address in (shard["home"], *shard["standbys"])}
        holders = [server for server in cluster.servers if cluster.addresses[server] not in copies]
        # Each loses a different one, because some hold only parity.
        for node, holder in zip(cluster.clients[1:], holders):
            cluster.cut([node], [holder])
    results = [json.loads(load.communicate()[0]) for load in loads]
print(*results, sep="\n")
longest, failed = max(r["longest"] for r in results), sum(r["failed"] for r in results)
verdict(longest <= 2 and not failed, f"longest wait {longest:.1f} s (goal 2), {failed} failed")
