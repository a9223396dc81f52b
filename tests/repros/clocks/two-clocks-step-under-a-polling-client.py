#!/usr/bin/env python3
"""With seven of nine servers' clocks right, no key expires early, also if the other two go wrong together
while a game is polling a key of their group.

promises.md §2 ("Most wall clocks are about right ... Their median decides"). The game's own clock is right.
A get 1 to 2 s after the last renews the roll call without waiting for it, and the readings of the clocks that
ride on it count at once.

A group's home and standby step 10 minutes ahead, as from one bad time source. In the control the two are in
different groups.
"""

import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.wrong_clock import SteppingMachines

WRONG = "memd-0", "memd-3" if CONTROL else "memd-1"
# A match's server, which reads its one key every 1.2 s.
GAME = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  for (tessera::Client client;; std::this_thread::sleep_for(std::chrono::milliseconds(1200)))
    (void)client.get(words[1]);
}
"""


isolate()
with SteppingMachines(WRONG) as cluster:
    game = cluster.build(GAME)
    store, keys = Resp(cluster.gateway(threads=1)), [f"match:{n}" for n in range(300)]
    assert set(store.all(("SET", key, "owner", "EX", 300) for key in keys)) == {"OK"}
    for key in keys[:30]:
        cluster.spawn(game, key)
    time.sleep(5)
    assert store("MGET", *keys) == [b"owner"] * 300
    cluster.step()
    time.sleep(5)
    gone = store("MGET", *keys).count(None)
    locks = [f"lock:{n}" for n in range(30)]
    store.all(("SET", lock, "owner", "NX", "EX", 300) for lock in locks)
    taken = store.all(("SET", lock, "rival", "NX", "EX", 300) for lock in locks).count("OK")
verdict(
    not gone and not taken,
    f"{gone} of 300 keys with 5 minutes to live are gone; a rival took {taken} of 30 fresh locks",
)
