#!/usr/bin/env python3
"""A request ends by its deadline, so a game's get with a timeout of 2 ms does not take a whole frame while
a server is silent.

Promise: L14. docs/api.md: `timeout` is "the deadline of a request". Trigger: the keys' home is paused
for a third of a second, which is too short for a failover, and a game makes one blocking get after
another, each with .timeout(2ms). In the control each get has a new client, which shows that the machine
can keep such a deadline. Cause: src/store/store.cpp:192 arms the timer that ends requests only if it is
not armed yet. While anything is under way, even the remains of a request that has timed out, it is
armed up to 25 ms ahead (:266), and a new request's earlier deadline does not move it.
"""


from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int argc, char** argv) {
  const int home = std::stoi(argv[1]);
  std::vector<tessera::Client> clients(argc > 2 ? 11 : 1);
  for (tessera::Client& client : clients) {
    if (client.put("match:7", "state").status) return 2;
  }
  kill(home, SIGSTOP);
  std::this_thread::sleep_for(20ms);
  std::vector<double> took;
  for (size_t n = 0; n < 11; ++n) {
    const auto start = steady_clock::now();
    const auto status =
        clients[n % clients.size()].call(tessera::Request::get("match:7").timeout(2ms)).status;
    if (status == TESSERA_UNAVAILABLE)
      took.push_back(duration<double, std::milli>(steady_clock::now() - start).count());
  }
  kill(home, SIGCONT);
  if (took.size() < 5) return 2;
  std::sort(took.begin(), took.end());
  std::printf("%f\n", took[took.size() / 2]);
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    median = cluster.output(
        cluster.build(GAME), cluster.pids[cluster.node_at(cluster.home())], *["fresh"] * CONTROL
    )
verdict(median < 10, f"the median get with a deadline of 2 ms ended after {median:.1f} ms")
