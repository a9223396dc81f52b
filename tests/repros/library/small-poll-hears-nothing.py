#!/usr/bin/env python3
"""A C client that polls without pause, one result at a time, keeps hearing its servers: on a healthy
cluster none of its writes ends as unknown.

Promise: C13 (unknown only after a failure, a move or the deadline) and tessera.h: tessera_poll "sends,
receives, and returns up to `capacity` results". Trigger: a game server loads 10,000 players, and spends
0.3 ms on each result of tessera_poll(client, &result, 1, ...). Meanwhile it counts logins on a few keys
that another client also increments. No server fails. The control polls with a capacity of 64. Cause:
while results are waiting, polls that are under 1 ms apart run the timers and never read the sockets
(src/client/client.cpp:96, 107-111). After 1 s the silence timer closes connections whose replies lie
unread, and a publish among them is left in doubt.
"""


from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  constexpr int kPlayers = 10000, kCounters = 32;
  const size_t capacity = std::stoi(argv[1]);
  std::vector<std::string> players, counters;
  for (int n = 0; n < kPlayers; ++n) players.push_back("player:" + std::to_string(n));
  for (int n = 0; n < kCounters; ++n) counters.push_back("logins:" + std::to_string(n));
  tessera::Client other;
  std::vector<Request> puts, counts;
  for (const std::string& key : players) puts.push_back(Request::put(key, "gold 100"));
  for (const std::string& key : counters) counts.push_back(Request::increment(key));
  (void)other.call_all(puts);
  std::atomic<bool> over = false;
  std::thread rival([&] {
    for (; !over; std::this_thread::sleep_for(250ms)) (void)other.call_all(counts);
  });

  tessera_client* client = nullptr;
  if (tessera_open(nullptr, &client, nullptr, 0)) return 2;
  const auto submit = [&](const tessera_request& request) {
    return tessera_submit(client, &request) == TESSERA_OK;
  };
  long ends[10] = {}, writes = 0;
  tessera_result results[64];
  for (int wave = 0; wave < 20 && !ends[TESSERA_UNKNOWN]; ++wave) {
    int waiting = 0;
    // The counts begin a few polls before the players' gets, so that each wave finds them at another step.
    for (const std::string& key : counters) waiting += submit(Request::increment(key).tag(1));
    for (int poll = 0; waiting > 0; ++poll) {
      if (poll <= wave % 5) std::this_thread::sleep_for(5ms);
      if (poll == wave % 5) {
        for (const std::string& key : players) waiting += submit(Request::get(key));
      }
      const size_t count = tessera_poll(client, results, capacity, 0);
      for (size_t i = 0; i < count; ++i, --waiting) {
        if (results[i].tag == 1) {
          if (results[i].status && !ends[results[i].status]) std::fprintf(stderr, "%s\n", results[i].message);
          ++ends[results[i].status], ++writes;
        }
        for (const auto until = steady_clock::now() + 300us; steady_clock::now() < until;) {
        }
      }
    }
  }
  over = true;
  rival.join();
  tessera_close(client);
  std::printf("[%ld, %ld, %ld]\n", writes, ends[TESSERA_UNKNOWN],
              writes - ends[TESSERA_OK] - ends[TESSERA_UNKNOWN]);
}
"""

with Cluster(memory="256MiB") as cluster:
    writes, unknown, failed = cluster.output(cluster.build(GAME), 64 if CONTROL else 1)
verdict(not unknown and not failed, f"of {writes} increments, {unknown} ended as unknown and {failed} failed")
