#!/usr/bin/env python3
"""An update function that takes long delays its client's other writes, but does not leave them unknown on
a healthy cluster.

Promise: C13 (a write is unknown only at its deadline, or after a failure or a planned move). No page
limits how long an update function may take. Trigger: no fault. An update function runs for 1.2 s (the
control's for 0.5 s) while the same client has increments in flight, of counters that another client
also writes. Cause: the function runs inside a turn of the loop. The silence timers
(src/verbs/link.cpp:49) then run at the end of that turn (src/net/loop.cpp:128), before the sockets are
read again, and close connections whose replies have long arrived.
"""


from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  const auto counter = [](int n) { return "gold:" + std::to_string(n); };
  std::atomic<bool> done = false;
  std::thread other([&] {
    tessera::Client client;
    for (int n = 0; !done; ++n) (void)client.increment(counter(n % 50));
  });
  tessera::Client client;
  if (client.put("match", "state").status) return 2;
  int sent = 0, unknown = 0;
  const auto count = [&](tessera::Results results) {
    for (const tessera_result& result : results) unknown += result.status == TESSERA_UNKNOWN;
  };
  for (int round = 0; round < 24; ++round) {
    for (int n = 0; n < 50; ++n) sent += client.submit(Request::increment(counter(n))) == TESSERA_OK;
    for (int n = 0; n < round % 6; ++n) count(client.poll(100us));
    const tessera::Answer answer = client.update("match", [&](tessera::Item&) {
      std::this_thread::sleep_for(milliseconds(std::stoi(argv[1])));
      return TESSERA_WRITE;
    });
    if (answer.status) return 2;
    while (client.stats().in_flight > 0) count(client.poll(client.kWhileInFlight));
  }
  done = true;
  other.join();
  std::printf("[%d, %d]\n", sent, unknown);
}
"""

with Cluster(memory="256MiB") as cluster:
    sent, unknown = cluster.output(cluster.build(GAME), 500 if CONTROL else 1200)
verdict(not unknown, f"{unknown} of {sent} increments ended as unknown with no fault")
