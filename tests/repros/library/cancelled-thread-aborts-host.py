#!/usr/bin/env python3
"""A program that cancels a thread of its own lives on, even if that thread was inside the library.

The library never aborts its host. The C library cancels a thread by unwinding it from its next wait, and the
library's waits are in functions that no exception may leave.

In the control the thread is asked to stop with a flag.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()

PROGRAM = """
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>
#include <atomic>
#include <tessera/tessera.hpp>
std::atomic<int> puts_done;
std::atomic<bool> stop;
void* save(void*) {
  tessera::Client client;
  while (!stop) {
    if (client.put("k", "v").status != TESSERA_OK) _exit(3);
    ++puts_done;
    pthread_testcancel();
  }
  return nullptr;
}
int main(int, char** arguments) {
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
  for (int round = 0; round < 20; ++round) {
    pthread_t saver;
    puts_done = 0, stop = false;
    pthread_create(&saver, nullptr, save, nullptr);
    while (puts_done < 3) usleep(1000);
    if (*arguments[1] == '1') pthread_cancel(saver); else stop = true;
    pthread_join(saver, nullptr);
  }
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    code = cluster.spawn(cluster.build(PROGRAM), int(not CONTROL)).wait(120)
    assert code <= 0, "a put failed"
verdict(code == 0, f"the program ended {f'by signal {-code}' if code else 'normally'}")
