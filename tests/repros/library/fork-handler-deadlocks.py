#!/usr/bin/env python3
"""A host's own fork handler may take a mutex that another thread holds around calls of the library.

The handler is registered before the library is loaded, so it runs after the library's. One thread makes puts
under the mutex, over encrypted links, and the other forks. In the control the handler takes no mutex.
"""

import subprocess

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>
#include <atomic>
#include <mutex>
#include <thread>
#include <tessera/tessera.hpp>
std::mutex store;
bool control;
void lock() { if (!control) store.lock(); }
void unlock() { if (!control) store.unlock(); }
void register_early(int, char**, char**) { pthread_atfork(lock, unlock, unlock); }
[[gnu::used, gnu::section(".preinit_array")]] auto early = register_early;

int main(int, char** argv) {
  control = argv[1][0] == 'T';
  std::atomic<long> saves = 0;
  std::thread([&] {
    tessera::Client client;
    const std::string value(1 << 20, 'x');
    for (;; usleep(100)) {
      const std::scoped_lock mine(store);
      saves += client.put("match", value).found();
    }
  }).detach();
  for (int round = 0; round < 5; ++round) {
    for (const long before = saves; saves == before;) usleep(100);
    usleep(500);
    if (fork() == 0) _exit(0);
    wait(nullptr);
  }
  _exit(0);
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    game, file, hung = cluster.build(GAME), cluster.dir / "cluster.toml", []
    text = file.read_text()
    for encryption in "always", "auto":
        file.write_text(f'encryption = "{encryption}"\n' + text)
        try:
            assert cluster.spawn(game, CONTROL).wait(20) == 0
        except subprocess.TimeoutExpired:
            hung.append(encryption)
verdict(not hung, f"a fork hung with these settings of encryption: {hung}")
