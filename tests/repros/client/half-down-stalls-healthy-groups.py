#!/usr/bin/env python3
"""While a group is lost, gets of the other groups' keys are as quick as ever.

docs/promises.md: other keys work while a group is lost. At most half of all servers answer here.
There are groups of 3, 3 and 6, and the last is killed.
In the control it lives.
"""

import subprocess
import time

from lib.harness import CONTROL, Resp, isolate, verdict
from lib.racked import Racked

isolate()
CLIENT = r"""
#include <iostream>
#include <thread>
#include <tessera/tessera.hpp>
using namespace std::chrono;
int main() {
  tessera::Client client;
  std::cout << "open" << std::endl;
  std::vector<std::string> keys;
  for (std::string key; std::cin >> key;) keys.push_back(key);
  int failed = 0;
  for (int n = 0; n < 40; ++n) {
    std::this_thread::sleep_for(300ms);
    failed += !client.call(tessera::Request::get(keys[n % keys.size()]).timeout(100ms)).found();
  }
  std::cout << failed;
}"""
KEYS = [f"gold:{n}" for n in range(24)]
with Racked(groups="000111222222", code="2+1", shards=4) as cluster:
    assert not any(cluster.run("put", key, 1).returncode for key in KEYS)
    store = Resp(cluster.gateway(timeout_ms=500, unordered=True))
    game = cluster.spawn(cluster.build(CLIENT), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert game.stdout.readline() == "open\n"
    if not CONTROL:
        cluster.kill(*cluster.servers[6:])
    time.sleep(3)
    alive = [key for key in KEYS if store("GET", key) == b"1"]
    assert alive
    failed = int(game.communicate(" ".join(alive))[0])
verdict(not failed, f"{failed} of 40 gets of keys in healthy groups missed a deadline of 100 ms")
