#!/usr/bin/env python3
"""One machine whose clock runs 4% fast makes no key expire early for the others.

Promises: docs/promises.md §2 allows clock rates within 5%, and says that the median of the wall clocks
decides when a key expires. docs/api.md: "One wrong clock therefore changes nothing." Between readings, a
client's cluster time runs on its own clock (src/verbs/cluster_clock.h:34), with no margin for drift. The
reading that is due each minute does not hold up the request that finds it overdue (src/verbs/link.h:60),
so a client that was idle uses a time of any age. And a client that makes a get every 2 s never completes
a reading, because its connections are dropped after `silence_ms` (src/verbs/link.cpp:44), which is
before the next call can finish their handshakes. So its error grows without bound: 4% is 2.4 s a minute,
and an ordinary crystal without NTP gives seconds a day. Its get then raises the expiry horizon
(src/client/read/expiry.cpp:19), and a live lock is gone for every client.

--control gives that machine a right clock.
"""

import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict, Resp

# It speeds up the clocks of one process.
SHIM = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long long read_ns(clockid_t clock) {
  struct timespec now;
  syscall(SYS_clock_gettime, clock, &now);
  return now.tv_sec * 1000000000ll + now.tv_nsec;
}
int clock_gettime(clockid_t clock, struct timespec* now) {
  static long long start;
  if (!start) start = read_ns(CLOCK_BOOTTIME);
  const long long gain = (read_ns(CLOCK_BOOTTIME) - start) / 100 * PERCENT, time = read_ns(clock) + gain;
  now->tv_sec = time / 1000000000, now->tv_nsec = time % 1000000000;
  return 0;
}"""
# Each line of input is a get of that key. It answers with the status and the cluster's time.
GAME = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  if (!client.is_open()) return 2;
  for (std::string key; std::cin >> key;) {
    const int status = client.get(key).status;
    std::cout << status << ' ' << client.time_ms() << std::endl;
  }
}"""

isolate()
with Cluster(memory="256MiB") as cluster:
    shim = cluster.dir / "fast.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DPERCENT={0 if CONTROL else 4}", "-xc", "-", "-o", shim],
        input=SHIM,
        check=True,
    )
    store = Resp(cluster.gateway(threads=1))
    store("SET", "session", "ann", "EX", 3600)
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    game = cluster.spawn(cluster.build(GAME), env=dict(cluster.env, LD_PRELOAD=shim), **pipes)

    def get(key):
        print(key, file=game.stdin, flush=True)
        status, time_ms = map(int, game.stdout.readline().split())
        return status, time_ms - int(time.time() * 1000)

    for _ in range(45):
        assert get("session")[0] == 0
        time.sleep(2)

    began = time.monotonic()
    assert store("SET", "lock", "owner", "NX", "PX", 3000) == "OK"
    status, ahead_ms = get("lock")
    rival = store("SET", "lock", "rival", "NX", "PX", 60_000)
    took = time.monotonic() - began
    assert took < 2.5, "too slow to show anything"
verdict(
    status == 0 and rival is None,
    (
        f"after 90 s that client's cluster time is {ahead_ms} ms ahead; within {took:.2f} s of the put of a 3"
        f" s lock, it found the lock {'absent' if status else 'present'}, and a rival's NX got {rival}"
    ),
)
