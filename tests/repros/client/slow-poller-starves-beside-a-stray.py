#!/usr/bin/env python3
"""A game loop that polls twice a second can get and insert keys that nobody else uses, whatever their
neighbours do.

Promise: promises.md section 4 (no fault at all). Some keys have been created and deleted 17,000 times, as
locks and matches are, so their slots have left their anchors until the daily scrub. They are now saved
often. An absent get or an insert in their buckets must read such a neighbour's record, which is gone a poll
later. The control runs a scrub first, which renews the anchors.
"""

import time

from lib.harness import CONTROL, Cluster, isolate, verdict

WRITER = r"""
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main(int count, char**) {
  tessera::Client client;
  std::vector<std::string> keys;
  for (int n = 0; n < 48; ++n) keys.push_back("match:" + std::to_string(n));
  if (count > 1) {
    std::vector<tessera::Request> puts, erases;
    for (auto& key : keys) puts.push_back(tessera::Request::put(key, "1"));
    for (auto& key : keys) erases.push_back(tessera::Request::erase(key));
    for (int n = 0; n < 17'000; ++n) (void)client.call_all(puts), (void)client.call_all(erases);
    return (void)client.call_all(puts), 0;
  }
  const std::string value(100'000, 'v');
  size_t n = 0;
  for (auto tick = steady_clock::now();; std::this_thread::sleep_until(tick += 1ms))
    (void)client.put(keys[n++ % keys.size()], value);
}
"""
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;
tessera::Client client;
// Prints how many failed. Returns the keys in the order in which they ended.
std::vector<std::string> ask(const std::vector<std::string>& keys, bool puts) {
  std::vector<std::string> ended;
  long failed = 0, longest = 0;
  const auto asked = steady_clock::now();
  for (size_t n = 0; n < keys.size(); ++n)
    (void)client.submit((puts ? Request::put(keys[n], "1") : Request::get(keys[n])).tag(n));
  for (; ended.size() < keys.size(); std::this_thread::sleep_for(500ms)) {
    for (const tessera_result& result : client.poll()) {
      ended.push_back(keys[result.tag]);
      failed += result.status != (puts ? TESSERA_OK : TESSERA_ABSENT);
      longest = (steady_clock::now() - asked) / 1ms;
    }
  }
  printf("{\"failed\": %ld, \"longest_ms\": %ld}", failed, longest);
  return ended;
}
int main() {
  std::vector<std::string> keys;
  for (int n = 0; n < 3000; ++n) keys.push_back("player:" + std::to_string(n));
  // The three slowest of a first round are then asked for alone.
  printf("["), keys = ask(keys, false);
  keys.erase(keys.begin(), keys.end() - 3);
  printf(","), ask(keys, false), printf(","), ask(keys, true), printf("]");
}
"""

isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    writer, game = cluster.build(WRITER), cluster.build(GAME)
    cluster.spawn(writer, "churn").wait()
    if CONTROL:
        cluster.run("scrub").check_returncode()
    cluster.spawn(writer)
    time.sleep(1)
    _, gets, puts = cluster.output(game)
# They take 1 s otherwise. Whether one reaches its deadline of 10 s is chance.
verdict(
    max(gets["longest_ms"], puts["longest_ms"]) < 5000, f"of 3 absent keys, gets: {gets}; inserts: {puts}"
)
