#!/usr/bin/env python3
# Marks: test
"""The library's thread takes no signal, so a game server that blocks SIGTERM and waits for it gets to save
its state.
"""

import subprocess
import time

from lib.harness import CONTROL, Cluster, verdict

SOURCE = r"""
#include <signal.h>
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>

int main(int, char** argv) {
  tessera::Client client({.io_thread = *argv[1] == '1'});
  sigset_t stop;
  sigemptyset(&stop), sigaddset(&stop, SIGTERM), pthread_sigmask(SIG_BLOCK, &stop, nullptr);
  std::puts("ready"), std::fflush(stdout);
  for (const timespec now{}; sigtimedwait(&stop, nullptr, &now) != SIGTERM;) usleep(16'000);  // Once a tick.
  return client.put("match", "saved").outcome() != tessera::Outcome::kApplied;
}
"""
with Cluster(memory="256MiB") as cluster:
    server = cluster.spawn(cluster.build(SOURCE), int(not CONTROL), stdout=subprocess.PIPE)
    server.stdout.readline(), time.sleep(0.1)
    server.terminate()
    code, saved = server.wait(10), cluster.run("get", "match").stdout == b"saved"
verdict(
    saved and code == 0,
    f"the game server {'saved' if saved else 'did not save'} its state, and ended with {code}",
)
