#!/usr/bin/env python3
"""A scrub that meets a fold which a keeper's crash interrupted holds up no write for 10 s.

promises.md §4. Nothing is damaged. A keeper is killed after it has written a fold's checkpoints and before it
has moved the live slots, and a scrub is due. `Scrubber::ask_records` then reads two records for each such
slot, one round trip after another, under the slot lock. So nothing is folded, the log fills, and writes stop.
The servers are DELAY_US away in each direction (the first argument). The control asks for no scrub.
"""

import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import lib.harness
from lib.byhand import ByHand
from lib.damage import Holder
from lib.harness import CONTROL, isolate, until, verdict
from lib.membership import census, must

RELAY = r"""
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <csignal>
#include <thread>
int main(int, char** argv) {
  signal(SIGPIPE, SIG_IGN), prctl(PR_SET_TIMERSLACK, 1);
  const auto carry = [delay = atoi(argv[3])](int from, int to) {
    std::string bytes(1 << 20, 0);
    const int on = 1;
    setsockopt(to, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    for (ssize_t size; (size = read(from, bytes.data(), bytes.size())) > 0;)
      usleep(delay), write(to, bytes.data(), size);
    shutdown(to, SHUT_RDWR);
  };
  const sockaddr_in server{AF_INET, htons(7200), {inet_addr(argv[2])}};
  for (;;) {
    const int near = accept(atoi(argv[1]), nullptr, nullptr), far = socket(AF_INET, SOCK_STREAM, 0);
    connect(far, reinterpret_cast<const sockaddr*>(&server), sizeof server);
    std::thread(carry, near, far).detach(), std::thread(carry, far, near).detach();
  }
}
"""
isolate()
RATE = 20_000
DELAY_US, KEYS = int(([word for word in sys.argv[1:] if word.isdigit()] or [1000])[0]), 110_000


class Far(ByHand):
    def boot(self, node):
        if node not in self.servers or not DELAY_US:
            return super().boot(node)
        self.pids[node] = self.extra_server(f"{self.ips[node]}:7200", self.memory)[0].pid
        with socket.create_server((self.ips[node], 7100)) as near:
            self.spawn(self.build(RELAY), near.fileno(), self.ips[node], DELAY_US, pass_fds=[near.fileno()])


def fold(cluster):
    time.sleep(3), until(lambda: cluster.status()["log_bytes"] == 0, 20, "the log is folded")


def pages(server):
    image = os.pread(server.memory, 256 << 20, server.base)
    return [hash(image[at : at + 4096]) for at in range(0, len(image), 4096)]


with Far(shards=1, memory="512MiB", log_size="128MiB") as cluster:
    text = Path(lib.harness.__file__).with_name("steady.cpp").read_text()
    steady = cluster.build(text.replace("% 20000", "% 200"))
    census(cluster, "put", "p:", KEYS, 8), fold(cluster), time.sleep(3)
    shard = cluster.status()["shards"][0]
    home, standby = (Holder(cluster, address) for address in (shard["home"], shard["standbys"][0]))

    # The index is what puts change on the home alone. The standby has its checkpoint at the same place.
    must(cluster, "tune", fold_paused=1)
    before = pages(home), pages(standby)
    census(cluster, "put", "p:", KEYS, 8)
    changes = zip(before[0], pages(home), before[1], pages(standby))
    index = [n * 4096 for n, (a, b, c, d) in enumerate(changes) if a != b and c == d]
    at = standby.base + index[len(index) // 2]

    def saved():
        return set(memoryview(os.pread(standby.memory, 4096, at)).cast("Q")[1::2])

    old, in_use = saved(), 256 * KEYS / shard["index_slots"]
    live = pages(home)
    cluster.start("tune", fold_paused=0, no_wait=True)
    deadline = time.monotonic() + 10
    while len(saved() - old) < 0.4 * in_use:
        if time.monotonic() > deadline:
            sys.exit("the checkpoint did not change")
    for keeper in cluster.keepers:  # Only one has the shard.
        cluster.processes[keeper].kill()
    cluster.kill(*cluster.keepers)
    time.sleep(0.2)
    now = pages(home)
    if sum(now[page // 4096] != live[page // 4096] for page in index) > len(index) / 2:
        sys.exit("the keeper had moved the live slots")
    scrub = None if CONTROL else cluster.start("scrub", stdout=subprocess.PIPE, timeout_s=100)
    time.sleep(0.3)
    for keeper in cluster.keepers:
        cluster.boot(keeper)

    began = time.monotonic()
    writer = cluster.spawn(steady, RATE, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    said = scrub.communicate()[0].decode().strip() if scrub else time.sleep(15) or "No scrub."
    took = time.monotonic() - began
    time.sleep(2)
    puts = json.loads(writer.communicate("")[0].splitlines()[-1])
verdict(
    puts["failed"] == 0 and puts["busy"] < 10 * RATE,
    f"{shard['index_slots']} slots. {said} After {took:.1f} s. Puts: {puts}",
)
