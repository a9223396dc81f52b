#!/usr/bin/env python3
"""A memory server whose machine is put back to an earlier snapshot counts as lost: no key goes back to an
old value, and "whole" is true.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import CONTROL, Resp, isolate, until, verdict

isolate()
# On SIGUSR1 the server leaves a frozen copy of itself, with the same memory and port, and connections that
# are gone.
SHIM = b"""#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile sig_atomic_t asked;
static struct epoll_event watched[4096];
static void ask(int signal) { asked = 1; }
__attribute__((constructor)) static void start(void) { signal(SIGUSR1, ask); }
int epoll_ctl(int poller, int operation, int fd, struct epoll_event* event) {
  watched[fd] = operation == EPOLL_CTL_DEL ? (struct epoll_event){0} : *event;
  return syscall(SYS_epoll_ctl, poller, operation, fd, event);
}
int epoll_pwait2(int poller, struct epoll_event* events, int most, const struct timespec* limit,
                 const sigset_t* mask) {
  if (asked && (asked = 0, fork() == 0)) {
    dup2(epoll_create1(0), poller);
    for (int fd = 3, listens, pair[2]; fd < 4096; ++fd) {
      if (!getsockopt(fd, SOL_SOCKET, SO_ACCEPTCONN, &listens, &(socklen_t){sizeof listens}) && !listens)
        socketpair(AF_UNIX, SOCK_STREAM, 0, pair), dup2(pair[0], fd), close(pair[0]), close(pair[1]);
      if (watched[fd].events) syscall(SYS_epoll_ctl, poller, EPOLL_CTL_ADD, fd, &watched[fd]);
    }
    raise(SIGSTOP);
  }
  return syscall(SYS_epoll_pwait2, poller, events, most, limit, mask, 8);
}"""


class Virtual(ByHand):
    def boot(self, node):
        if not (shim := self.dir / "shim.so").exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, check=True)
        self.inside[node] = ("env", f"LD_PRELOAD={shim}") if node in self.servers else ()
        super().boot(node)

    @contextlib.contextmanager
    def reverted(self, address, seconds):
        """Takes a snapshot, and afterwards goes back to it, which takes that long. The control only
        pauses.
        """
        pid = self.pids[node := self.node_at(address)]
        os.kill(pid, signal.SIGUSR1)
        snapshot = int(until(Path(f"/proc/{pid}/task/{pid}/children").read_text, 5, "the snapshot"))
        yield
        time.sleep(3)
        os.kill(pid, signal.SIGSTOP), time.sleep(seconds)
        if CONTROL:
            os.kill(snapshot, signal.SIGKILL), os.kill(pid, signal.SIGCONT)
        else:
            self.kill(node), os.kill(snapshot, signal.SIGCONT)


# A home, at once.
keys = [f"gold:{n}" for n in range(1000)]
with Virtual(memory="1GiB") as cluster:
    store = Resp(cluster.gateway(unordered=True))
    store.all(("SET", key, 100) for key in keys)
    with cluster.reverted(cluster.home(), 0):
        if set(store.all(("SET", key, 40) for key in keys)) != {"OK"}:
            sys.exit("a put failed")
    cluster.wait_whole()
    old = sum(got != b"40" for got in store.all(("GET", key) for key in keys))

# A holder of blocks, in 3 s. The rebuild is slowed meanwhile, because that of a large server takes minutes.
with Virtual(memory="1GiB", subnet=2, rebuild_mib_per_s=1) as cluster:
    with cluster.reverted(cluster.by_duty()[0], 3):
        stored = cluster.load("put", "player:", 200_000, 1200)["stored"]
    time.sleep(1)
    cluster.run("tune", rebuild_mib_per_s=0).check_returncode()
    cluster.wait_whole()
    cluster.run("ok-to-stop", home := cluster.home(), wait=True, timeout_s=10).check_returncode()
    cluster.kill(cluster.node_at(home))
    read = cluster.load("get", "player:", stored, 1200)
verdict(
    not old and not read["not_right"],
    (
        f"{old} of {len(keys)} keys went back to an old value with a home; with a holder of blocks, "
        f"{read['not_right']} of {read['asked']} were lost by a stop that ok-to-stop allowed"
    ),
)
