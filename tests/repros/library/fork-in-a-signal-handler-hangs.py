#!/usr/bin/env python3
"""A program with one thread can fork from a signal handler, as a timer's save or a crash reporter does.

Since 7e24f9a a fork takes for itself the lock that every call of OpenSSL shares (src/net/openssl_use.cpp).
If the signal has interrupted such a call, the thread waits for itself, for ever. Links between machines are
encrypted by default. The control does not encrypt.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>

volatile sig_atomic_t forks = 0, in_fork = 0;
void save(int) {
  in_fork = 1;
  if (fork() == 0) _exit(0);
  in_fork = 0;
  forks = forks + 1;
}
void report(int) { dprintf(1, "[%d, %d]", forks, in_fork), _exit(0); }

int main() {
  tessera::Client client;
  const std::string value(20000, 'x');
  if (client.put("match", value).status != TESSERA_OK) return 3;
  signal(SIGCHLD, SIG_IGN), signal(SIGPROF, save), signal(SIGALRM, report), alarm(20);
  const itimerval often{{0, 10'000}, {0, 10'000}};  // Of CPU time, so it stops once the program hangs.
  setitimer(ITIMER_PROF, &often, nullptr);
  while (forks < 300) (void)client.get("match");
  signal(SIGPROF, SIG_IGN), report(0);
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    file = cluster.dir / "cluster.toml"
    if not CONTROL:
        file.write_text('encryption = "always"\n' + file.read_text())
    forks, hung = cluster.output(cluster.build(GAME))
verdict(not hung, f"{forks} forks returned" + ", and the next had not after 20 s" * hung)
