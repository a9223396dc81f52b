#!/usr/bin/env python3
"""pthread_cancel ends a worker whose loop waits only in the library, as it did on 7f6d071.

docs/api.md: "pthread_cancel takes effect after it has returned". Since 9f6d571 nothing acts on it then, and
such a loop has no other cancellation point, so pthread_join hangs. The control calls pthread_testcancel.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <pthread.h>
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>

void* work(void* control) {
  for (auto* client = new tessera::Client;;) {
    (void)client->put("heartbeat", "x");
    client->poll(std::chrono::milliseconds(50));
    if (control) pthread_testcancel();
  }
}

int main(int, char** argv) {
  pthread_t worker;
  pthread_create(&worker, nullptr, work, argv[1][0] == 'T' ? &worker : nullptr);
  sleep(3), pthread_cancel(worker);
  const timespec limit{time(nullptr) + 15, 0};
  dprintf(1, "%d", pthread_timedjoin_np(worker, nullptr, &limit)), _exit(0);
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    error = cluster.output(cluster.build(GAME), CONTROL)
verdict(not error, "the worker still ran 15 s after its cancellation" if error else "the worker ended")
