#!/usr/bin/env python3
"""A value that lands after its own expiry is absent for everyone, also for a write that began earlier and
was held up.

Promises C37 (a key is gone once all clocks have reached its expiry) and C7. Trigger: no fault. Two
clients each begin a write of one key, and poll again only 400 ms later: one puts a value that lasts 100
ms, and the other removes the key's expiry. Meanwhile a third reads the old value, at 300 ms. So the put
took effect after its expiry, and no order of the three can leave its value in the key. Yet it is there
for good. In the control the second client begins after the pause. Cause: src/store/write_steps.h:95
reads the wall clock once, when the write begins, and src/store/write.cpp:321 judges by that reading a
record that was published much later.
"""


from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  constexpr int kKeys = 5;
  const bool control = argv[1][0] == '1';
  int revived = 0;
  // On a busy machine a write can get through in its first poll. Another key is then tried.
  for (int n = 0, tried = 0; tried < kKeys; ++n) {
    if (n == 100) return 2;
    const std::string key = "offer:" + std::to_string(n);
    tessera::Client seller, admin, reader;
    if (reader.put(key, "old").status) return 2;
    // A life would begin only once the put has tested the key.
    const int64_t end_ms = (system_clock::now().time_since_epoch() + 100ms) / 1ms;
    if (seller.submit(Request::put(key, "brief").expire_at(end_ms)) || !seller.poll().empty()) continue;
    if (admin.submit(Request::change_expiry(key).never_expire()) || (!control && !admin.poll().empty()))
      continue;
    std::this_thread::sleep_for(300ms);
    if (reader.get(key).value != "old") continue;
    ++tried;
    std::this_thread::sleep_for(100ms);
    if (seller.poll(tessera::Client::kWhileInFlight)[0].status) return 2;
    (void)admin.poll(tessera::Client::kWhileInFlight);
    revived += reader.get(key).value == "brief";
  }
  std::printf("[%d, %d]\n", revived, kKeys);
}
"""

with Cluster(memory="256MiB") as cluster:
    revived, keys = cluster.output(cluster.build(GAME), int(CONTROL))
verdict(
    not revived, f"{revived} of {keys} values that had expired before they were stored are now there for good"
)
