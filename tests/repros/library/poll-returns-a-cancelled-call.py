#!/usr/bin/env python3
"""A poll returns the results of submitted requests, each with its request's tag (docs/api.md).

c962ebd refuses submits after a cancellation, but not polls. `Client::poll` does not filter the tags of
blocking calls, so a destructor that polls until `in_flight` is zero, as the page tells it to, gets the
abandoned call's answer, tagged kMaxTag + 1 + i. As a 32-bit player id that is i, so player 0 is given another
key's value. The control defers the cancellation to the end of the tick. `--io-thread` sets that option.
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
std::atomic<int> ticks, foreign, wrong;
bool control;
tessera::ClientOptions options;

void load(uint32_t player, std::string_view wallet) { wrong += player == 0 && wallet != "bob"; }

void take(tessera::Results results) {
  for (const auto& result : results) {
    foreign += result.tag != 0;
    if (result.status == TESSERA_OK) load(result.tag, tessera::view_of(result.value));
  }
}

struct Drain {
  tessera::Client& client;
  ~Drain() {
    while (client.stats().in_flight > 0) take(client.poll(10ms));
  }
};

void* work(void*) {
  tessera::Client client(options);
  const Drain drain{client};
  const std::vector<std::string> others(50, "wallet:alice");
  for (;; ++ticks) {
    if (control) pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    (void)client.submit(tessera::Request::get("wallet:bob").tag(0));
    (void)client.multi_get(others);
    take(client.poll());
    if (control) pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr), pthread_testcancel();
  }
}

int main(int, char** argv) {
  control = argv[1][0] == 'T', options.io_thread = argv[2][0] == 'T';
  tessera::Client client;
  if (!client.put("wallet:alice", "alice").found() || !client.put("wallet:bob", "bob").found()) return 3;
  for (int round = 0; round < 500; ++round) {
    pthread_t worker;
    ticks = 0;
    pthread_create(&worker, nullptr, work, nullptr);
    while (ticks < 3) usleep(200);
    pthread_cancel(worker), pthread_join(worker, nullptr);
  }
  std::printf("[%d, %d]", foreign.load(), wrong.load());
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    foreign, wrong = cluster.output(cluster.build(GAME), CONTROL, "--io-thread" in sys.argv)
verdict(
    not foreign,
    f"in 500 cancellations polls gave {foreign} results whose tag was never submitted, "
    f"and player 0 got another's wallet {wrong} times",
)
