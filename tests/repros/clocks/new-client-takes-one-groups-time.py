#!/usr/bin/env python3
"""With seven of nine servers' clocks right, a client that has just opened knows the right time, so a restore
drops no live key, and `time_ms()` is right.

promises.md §2 ("Most wall clocks are about right ... Their median decides") and tessera.h (`tessera_time_ms`:
"use it in place of this machine's clock to compute an expiry"). A restore judges its first blocks by the time
that its client has before any request.

Two servers of shard 0's group are 10 minutes ahead. The client's own clock is right.
In the control the two are in different groups.
"""

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.membership import must
from lib.wrong_clock import WrongMachines

LOCK = r"""
#include <iostream>
#include <tessera/tessera.hpp>
using namespace std::chrono;
int main() {
  tessera::Client client;
  const int64_t now = client.time_ms();
  const int64_t error = now - duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count();
  const auto put = client.call(tessera::Request::put("lock", "mine").if_absent().expire_at(now + 300'000));
  std::cout << "{\"error_s\": " << error / 1000 << ", \"won\": " << (put.status == TESSERA_OK) << "}";
}
"""


isolate()
with WrongMachines({"memd-0", "memd-3" if CONTROL else "memd-1"}) as cluster:
    store, keys = Resp(cluster.gateway(threads=1)), [f"session:{n}" for n in range(600)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    assert store("MGET", *keys) == [b"owner"] * 600
    must(cluster, "backup", cluster.dir / "backup")
    for restores in range(1, 16):
        store.all(("DEL", key) for key in keys)
        said = must(cluster, "restore", cluster.dir / "backup")
        if gone := store("MGET", *keys).count(None):
            break
    print(f"restore {restores} said:", said)
    tries = [cluster.output(cluster.build(LOCK)) for _ in range(40)]
    wrong = sum(abs(each["error_s"]) > 1 for each in tries)
    error, winners = max((each["error_s"] for each in tries), key=abs), sum(each["won"] for each in tries)
verdict(
    not gone and abs(error) < 2 and winners == 1,
    f"after a restore that exited with 0, {gone} of 600 keys with 5 minutes to live are missing;"
    f" time_ms() of {wrong} of 40 new clients is off, by {error} s;"
    f" {winners} of them won one lock of 5 minutes",
)
