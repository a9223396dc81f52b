#!/usr/bin/env python3
"""Closing a client never calls the function of an update that it abandons.

tessera.h: the function "runs inside tessera_poll, or on the I/O thread if there is one", and docs/api.md:
"Closing a client abandons the requests that are in flight". So a game may free the context after its last
poll. But Driver::~Driver ends with loop_.run_timers(), where an overdue Link::on_silence reads the replies
and plans the write. That calls the function on freed memory. The control closes at once, and not 1.2 s after
the last poll.
"""

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>

bool closing = false;
int calls_in_close = 0;
tessera_action save(void*, tessera_item* item) {
  calls_in_close += closing;
  item->value = tessera::c_bytes("saved");
  return TESSERA_WRITE;
}

int main(int, char** argv) {
  for (int round = 0; round < 4; ++round) {
    tessera::Client client;
    const std::string key = "match:" + std::to_string(round);
    (void)client.put(key, "new");
    closing = false;
    (void)client.submit(tessera::Request::update(key, save, nullptr));
    client.poll();                              // The last tick.
    if (argv[1][0] == 'F') usleep(1'200'000);  // The game shuts down, and frees its matches.
    closing = true;
  }
  std::printf("%d", calls_in_close);
}
"""

with Cluster(memory="256MiB") as cluster:
    calls = cluster.output(cluster.build(GAME), CONTROL)
verdict(calls == 0, f"{calls} of 4 closes called the function of an abandoned update")
