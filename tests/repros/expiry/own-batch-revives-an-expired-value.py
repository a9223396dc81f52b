#!/usr/bin/env python3
"""A value that lands after its own expiry is absent, also for the same client's next write.

A game puts a value that expires at a time 100 ms ahead, submits a write that removes the key's expiry, and
polls again only 400 ms later. Another client reads the old value at 300 ms. So the put took effect after its
expiry, and no order can leave its value in the key. Yet it is there for good, because both writes are planned
together, by the time at which the first began. In the control the second is submitted after the pause.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  const bool control = argv[1][0] == '1';
  int revived = 0;
  // On a busy machine a write can get through in its first poll. Another key is then tried.
  for (int n = 0, tried = 0; tried < 5; ++n) {
    const std::string key = "offer:" + std::to_string(n);
    tessera::Client seller, reader;
    if (n == 100 || reader.put(key, "old").status) return 2;
    const int64_t end_ms = (system_clock::now().time_since_epoch() + 100ms) / 1ms;
    if (seller.submit(Request::put(key, "brief").expire_at(end_ms))) return 2;
    if (!control && seller.submit(Request::change_expiry(key).never_expire())) return 2;
    if (!seller.poll().empty()) continue;
    std::this_thread::sleep_for(300ms);
    if (reader.get(key).value != "old") continue;
    ++tried;
    std::this_thread::sleep_for(100ms);
    if (control && seller.submit(Request::change_expiry(key).never_expire())) return 2;
    while (!seller.poll(tessera::Client::kWhileInFlight).empty()) {}
    revived += reader.get(key).value == "brief";
  }
  std::printf("%d\n", revived);
}
"""

isolate()
with Cluster(memory="256MiB") as cluster:
    revived = cluster.output(cluster.build(GAME), int(CONTROL))
verdict(not revived, f"{revived} of 5 values that had expired before they were stored are now there for good")
