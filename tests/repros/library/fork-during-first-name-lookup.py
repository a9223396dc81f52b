#!/usr/bin/env python3
"""A forked child opens a client, although another thread was opening the parent's first one by host names.

A server connects on one thread while it forks six workers. The control's file has IP addresses in place of
"localhost".
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <thread>
#include <tessera/tessera.hpp>

// Returns how many workers hung, plus ten for each that crashed.
int start() {
  std::thread connecting([] { usleep(rand() % 3000); tessera::Client client; });
  for (int n = 0; n < 6; ++n) {
    if (fork() != 0) continue;
    alarm(20);  // Ten times connect_timeout_ms.
    tessera::Client own;
    _exit(0);
  }
  connecting.join();
  int bad = 0;
  for (int status = 0; wait(&status) > 0;)
    bad += !WIFSIGNALED(status) ? 0 : WTERMSIG(status) == SIGALRM ? 1 : 10;
  return bad;
}

int main() {
  char* volatile world = static_cast<char*>(malloc(64 << 20));
  std::memset(world, 1, 64 << 20);
  int bad = 0, starts = 0;
  for (; starts < 300 && bad == 0; ++starts) {
    if (fork() == 0) srand(starts), _exit(start());  // A process that has not used the library yet.
    wait(&bad);
  }
  std::printf("[%d, %d, %d]", WEXITSTATUS(bad) % 10, WEXITSTATUS(bad) / 10, starts);
}
"""

with Cluster(memory="256MiB", servers=3, code="2+1", shards=1) as cluster:
    file, text = cluster.dir / "game.toml", (cluster.dir / "cluster.toml").read_text()
    file.write_text(text if CONTROL else text.replace("127.0.0.1:", "localhost:"))
    hung, crashed, starts = cluster.output("env", f"TESSERA_CONFIG={file}", cluster.build(GAME))
verdict(
    hung + crashed == 0,
    f"in {starts} starts, {hung} workers hung as they opened a client, and {crashed} crashed",
)
