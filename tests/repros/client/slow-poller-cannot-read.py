#!/usr/bin/env python3
"""A game loop that polls twice a second can read a key that another client keeps saving.

Promises: C14 and docs/promises.md section 4 (no operation waits for 10 s; here there is no fault at
all), C46 ("gets do not wait"), and docs/api.md ("a get takes one or two round trips"). One client puts a
value of 100 KB 1,000 times a second, and three others each have one get of it in flight. The control
saves another key at that rate, and the key that is read once in 5 s.

A get reads the slot, and a poll later the record. By then the keeper has folded the chunk and a writer
has reused it, so the record fails its checks. fetch() (src/client/read/lookup.cpp:189) then reads the
same dead address again, and then the slot, whose new address it throws away, and Get::after_fetch
(src/client/read/get.cpp:181) starts over. Nothing ever gives the reader priority, and the error blames
the servers. At five polls a second, gets took up to 9 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

WRITER = r"""
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int, char** words) {
  tessera::Client client;
  const std::string value(100'000, 'v');
  int n = 0;
  for (auto tick = steady_clock::now();; std::this_thread::sleep_until(tick += 1ms))
    (void)client.put(n++ % 5000 == 0 ? "world" : words[1], value);
}
"""
READER = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main() {
  tessera::Client client;
  long found = 0, failed = 0, longest = 0;
  std::string message;
  for (const auto end = steady_clock::now() + 15s; steady_clock::now() < end;) {
    const auto asked = steady_clock::now();
    if (client.submit(tessera::Request::get("world")) != TESSERA_OK) return 1;
    for (bool ended = false; !ended; std::this_thread::sleep_for(500ms)) {
      for (const tessera_result& result : client.poll()) {
        ended = true;
        result.status == TESSERA_OK ? ++found : (message = result.message, ++failed);
        longest = std::max(longest, (steady_clock::now() - asked) / 1ms);
      }
    }
  }
  printf("{\"found\": %ld, \"failed\": %ld, \"longest_ms\": %ld, \"message\": \"%s\"}", found, failed,
         longest, message.c_str());
}
"""

isolate()
with ByHand(memory="1GiB") as cluster:
    reader = cluster.build(READER)
    cluster.spawn(cluster.build(WRITER), "another" if CONTROL else "world")
    time.sleep(1)
    gets = list(ThreadPoolExecutor(3).map(cluster.output, [reader] * 3))
verdict(not any(each["failed"] for each in gets), f"gets: {gets}")
