#!/usr/bin/env python3
"""A forked child opens a client of its own within connect_timeout_ms, whatever the library was doing in its
parent.

docs/api.md: "A forked child must open its own" (promises L4, L7). With encrypted links, the default between
machines, the child inherits a lock of the library's hidden OpenSSL that another thread held at the fork, and
tessera_open never returns (src/net/tls.cpp:128, RAND_poll, and OpenSSL's other locks). The pool and the name
cache have fork handlers, and TLS has none. The program here has no thread but the library's own io_thread.
The control does not encrypt.
"""

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <tessera/tessera.hpp>

// A server starts, asks for some keys, and forks four workers.
int start() {
  tessera::ClientOptions options;
  options.io_thread = true;
  tessera::Client client(options);
  for (int n = 0; n < 200; ++n) (void)client.submit(tessera::Request::get("match:" + std::to_string(n)));
  for (int n = 0; n < 4; ++n) {
    usleep(rand() % 500);
    if (fork() != 0) continue;
    alarm(8);  // Four times connect_timeout_ms.
    tessera::Client own;
    _exit(own.is_open() ? 0 : 1);
  }
  int hung = 0;
  for (int status = 0; wait(&status) > 0;) hung += WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM;
  return hung;
}

int main() {
  {
    tessera::Client loader;
    for (int n = 0; n < 200; ++n) (void)loader.put("match:" + std::to_string(n), std::string(20000, 'x'));
  }
  sleep(4);  // The values move from the log to the stripes, on servers that a client dials on demand.
  int hung = 0, starts = 0;
  for (; starts < 500 && hung < 3; ++starts) hung += start();
  std::printf("[%d, %d]", hung, 4 * starts);
}
"""

with Cluster(memory="256MiB", servers=12) as cluster:
    file = cluster.dir / "cluster.toml"
    if not CONTROL:
        file.write_text('encryption = "always"\n' + file.read_text())
    hung, children = cluster.output(cluster.build(GAME))
verdict(hung == 0, f"{hung} of {children} forked children never returned from opening their client")
