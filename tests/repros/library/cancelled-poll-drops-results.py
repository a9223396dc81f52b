#!/usr/bin/env python3
"""An accepted request has exactly one result (docs/api.md), also if a cancellation acts as a poll begins.

`Client::poll` moves the results that arrived during a blocking call from `held_` to `lent_`, and only then
calls `tessera_poll`, where the cancellation acts. The next poll clears `lent_`. So a destructor that polls
until `in_flight` is zero, as the page tells it to, never hears of writes that were applied. The control
defers the cancellation to the end of the tick. `--io-thread` sets that option.
"""

import sys

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <pthread.h>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono_literals;
std::atomic<long> ticks, accepted, results;
bool control;
tessera::ClientOptions options;

struct Drain {
  tessera::Client& client;
  ~Drain() {
    while (client.stats().in_flight > 0)
      for (const auto& result : client.poll(10ms)) results += result.tag == 7;
  }
};

void* work(void*) {
  tessera::Client client(options);
  const Drain drain{client};
  for (;; ++ticks) {
    if (control) pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    accepted += client.submit(tessera::Request::increment("sold").tag(7)) == TESSERA_OK;
    (void)client.put("match", "state");
    for (const auto& result : client.poll()) results += result.tag == 7;
    if (control) pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr), pthread_testcancel();
  }
}

int main(int, char** argv) {
  control = argv[1][0] == 'T', options.io_thread = argv[2][0] == 'T';
  tessera::Client client;
  for (int round = 0; round < 200; ++round) {
    pthread_t worker;
    ticks = 0;
    pthread_create(&worker, nullptr, work, nullptr);
    while (ticks < 3) usleep(200);
    pthread_cancel(worker), pthread_join(worker, nullptr);
  }
  std::printf("[%ld, %ld, %s]", accepted.load(), results.load(), client.get("sold").value.c_str());
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    accepted, results, applied = cluster.output(cluster.build(GAME), CONTROL, "--io-thread" in sys.argv)
verdict(
    accepted == results,
    f"in 200 cancellations {accepted} increments were accepted, {applied} applied and {results} answered",
)
