#!/usr/bin/env python3
"""With every clock right, a key lives until its expiry, also after one client's network was out for 5 s.

Promises: docs/promises.md §2 ("their median decides when a key expires"), B1 and C37. Once a minute a
client opens connections to read the servers' clocks (src/verbs/link.h:60). Here its network fails just
then, a get with a short timeout gives up, and the game makes no call for some seconds. TCP delivers the
proofs 6 s late, so each server's clock is read 6 s after `asked`. src/verbs/cluster_clock.cpp:12 caps
the uncertainty of a reading at 1 s, on the assumption that any further delay was the client's own, after
the answer. So the client's cluster time jumps 5 s ahead, for a minute. Its next get raises the expiry
horizon (src/client/read/expiry.cpp:19), and then live keys are gone for every client: a rival takes a
lock that has seconds left.

--control leaves the network alone.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

# Each line of input is a get of that key, with a timeout. It answers with the status and its time's error.
GAME = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  using namespace std::chrono;
  tessera::Client client;
  if (!client.is_open()) return 2;
  std::string key;
  for (int ms; std::cin >> key >> ms;) {
    const int status = client.call(tessera::Request::get(key).timeout(milliseconds(ms))).status;
    const auto wall = duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count();
    std::cout << status << ' ' << client.time_ms() - wall << std::endl;
  }
}"""

isolate()
with ByHand(apart=True, clients=2) as cluster:
    store = cluster.connect("client-1", threads=1)
    store("SET", "session", "ann", "EX", 3600)
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    game = cluster.spawn(*cluster.inside["client-0"], cluster.build(GAME), **pipes)

    def get(key, timeout_ms=2000):
        print(key, timeout_ms, file=game.stdin, flush=True)
        return [int(word) for word in game.stdout.readline().split()]

    assert get("session")[0] == 0
    time.sleep(61)
    assert get("session")[0] == 0
    time.sleep(0.1)
    if not CONTROL:
        cluster.cut(["client-0"], cluster.servers)
    get("session", 100)
    time.sleep(5)
    cluster.heal()
    time.sleep(3)

    began = time.monotonic()
    assert store("SET", "lock", "owner", "NX", "PX", 3000) == "OK"
    status, ahead_ms = get("lock")
    rival = store("SET", "lock", "rival", "NX", "PX", 60_000)
    took = time.monotonic() - began
    assert took < 2.5, "too slow to show anything"
verdict(
    status == 0 and rival is None,
    (
        f"the client's time is {ahead_ms} ms ahead; within {took:.2f} s of the put of a 3 s lock, it found"
        f" the lock {'absent' if status else 'present'}, and a rival's NX got {rival}"
    ),
)
