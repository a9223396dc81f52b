#!/usr/bin/env python3
"""A client that polls every 1.6 s gets a put through in about as many polls as a quicker one, and so well
within a deadline of 20 s.

Promise: L21 and docs/api.md ("a write takes up to four [round trips], so one poll a tick costs as many
ticks"); no page names a least rate. Trigger: no fault, one writer a key, a loop of 1.6 s without
io_thread. The control's loop is 0.4 s. Cause: a client gives up its chunk of the log a third of
--open-chunk-ms (1 s) after it took it (src/store/log_writer.cpp:31, :101), so a chunk that was taken
before a claim is gone by the next poll and must be taken again. A chunk that stays open across two such
polls can also get the client cut (C50).
"""


from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  constexpr int kClients = 16;
  int failed[kClients] = {}, polls[kClients] = {};
  std::vector<std::thread> threads;
  for (int n = 0; n < kClients; ++n) {
    threads.emplace_back([&, n] {
      std::this_thread::sleep_for(n * 170ms);
      tessera::Client client;
      if (client.submit(tessera::Request::put("save:" + std::to_string(n), "state").timeout(20s)))
        std::exit(2);
      while (client.stats().in_flight > 0) {
        ++polls[n];
        for (auto results = client.poll(); !results.empty(); results = client.poll())
          failed[n] = results[0].status;
        std::this_thread::sleep_for(milliseconds(std::stoi(argv[1])));
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  std::sort(polls, polls + kClients);
  const auto count = [&](int status) { return std::count(failed, failed + kClients, status); };
  std::printf("[%d, %ld, %ld, %d]\n", kClients, kClients - count(TESSERA_OK), count(TESSERA_UNKNOWN),
              polls[kClients / 2]);
}
"""

with Cluster(memory="256MiB") as cluster:
    count, failed, unknown, polls = cluster.output(cluster.build(GAME), 400 if CONTROL else 1600)
verdict(
    not failed,
    (
        f"{failed} of {count} first puts failed at a deadline of 20 s ({unknown} as unknown); the median took"
        f" {polls} polls"
    ),
)
