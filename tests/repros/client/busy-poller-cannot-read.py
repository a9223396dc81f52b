#!/usr/bin/env python3
"""A game loop that polls twice a second can read a key that another client keeps saving, also when it gets
one other key in each tick.

Promises: C14 and docs/promises.md section 4 (no operation waits for 10 s; here there is no fault at
all), and docs/api.md ("a get takes one or two round trips ... so with one poll a tick they take as many
ticks"). This is slow-poller-cannot-read with one more get in each tick, and 400 KB saved 500 times a
second. That bug's fix lets a poll go on for 2 ms, but only inside the loop of
src/library/polled_client.cpp:57, which does not run once any result is ready. In a game with other
requests, one always is.

--control leaves out the other get.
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
  const std::string value(400'000, 'v');
  int n = 0;
  for (auto tick = steady_clock::now();; std::this_thread::sleep_until(tick += 2ms))
    (void)client.put(n++ % 5000 == 0 ? "world" : words[1], value);
}
"""
READER = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int count, char**) {
  tessera::Client client;
  long found = 0, failed = 0, longest = 0;
  std::string message;
  for (const auto end = steady_clock::now() + 25s; steady_clock::now() < end;) {
    const auto asked = steady_clock::now();
    if (client.submit(tessera::Request::get("world").tag(1)) != TESSERA_OK) return 1;
    for (bool ended = false; !ended; std::this_thread::sleep_for(500ms)) {
      if (count > 1 && client.submit(tessera::Request::get("player").tag(2)) != TESSERA_OK) return 1;
      for (const tessera_result& result : client.poll()) {
        if (result.tag != 1) continue;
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
    cluster.run("put", "player", "ann").check_returncode()
    cluster.spawn(cluster.build(WRITER), "world")
    time.sleep(1)
    words = [reader] if CONTROL else [reader, "more"]
    gets = list(ThreadPoolExecutor(10).map(lambda _: cluster.output(*words), range(10)))
verdict(not any(each["failed"] for each in gets), f"gets: {gets}")
