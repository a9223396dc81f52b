#!/usr/bin/env python3
"""A game loop that polls once a tick can write a key that nobody else writes, also when a busy key shares
its fingerprint and a bucket.

Promises C51 (a slow poller against a fast writer waits under 1 s), L21 (a write takes up to four round
trips) and B5. Trigger: no fault. Another key with the same 15-bit fingerprint lies in one of the key's
buckets, and is incremented every 10 ms. The script finds such a pair through the public interface: a
get of an absent key takes more round trips when it meets such a neighbour. Cause:
src/store/write_lookup.cpp:61 takes the first slot with the fingerprint for the key's own, and
src/store/write.cpp:162 learns whose it is only once a claim on it has been granted. The claim is always
a tick too late. The priority word that should end this names the waiting key
(src/store/contention.cpp:51), so the neighbour's writer never stands back, and the write loses until
its deadline.
"""

import os

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <span>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;
using Keys = std::vector<std::string>;

Keys names(std::string prefix, int count) {
  Keys keys;
  for (int n = 0; n < count; ++n) keys.push_back(prefix + std::to_string(n));
  return keys;
}

// Those of these absent keys that meet another key with their fingerprint.
Keys with_neighbour(tessera::Client& client, const Keys& keys) {
  const uint64_t before = client.stats().round_trips;
  (void)client.multi_get(keys);
  if (client.stats().round_trips - before <= 2 * keys.size()) return {};
  if (keys.size() == 1) return keys;
  Keys found;
  for (size_t part = (keys.size() + 15) / 16, at = 0; at < keys.size(); at += part) {
    const Keys some(keys.begin() + at, keys.begin() + std::min(at + part, keys.size()));
    for (const std::string& key : with_neighbour(client, some)) found.push_back(key);
  }
  return found;
}

int main(int, char** argv) {
  const bool control = argv[1][0] == '1';
  tessera::Client client;
  const Keys counters = names("score:", 150'000);
  std::vector<Request> puts;
  for (const std::string& key : counters) puts.push_back(Request::put(key, "0"));
  (void)client.call_all(puts);

  std::string busy, quiet;
  Keys suspects = with_neighbour(client, with_neighbour(client, names("player:", 100'000)));
  // Counters are erased in blocks. If a suspect then loses its neighbour, they return one by one.
  constexpr size_t kBlock = 250;
  for (size_t first = 0; first < counters.size() && busy.empty(); first += kBlock) {
    const auto block = std::span(counters).subspan(first, kBlock);
    std::vector<Request> erases;
    for (const std::string& key : block) erases.push_back(Request::erase(key));
    (void)client.call_all(erases);
    const Keys left = with_neighbour(client, suspects);
    const auto has_left = [&](const std::string& key) { return std::ranges::count(left, key) == 0; };
    const auto alone = std::ranges::find_if(suspects, has_left);
    for (size_t n = 0; n < kBlock && alone != suspects.end() && busy.empty(); ++n) {
      (void)client.put(block[n], "0");
      if (with_neighbour(client, {*alone}).empty()) continue;
      // A slow round trip can pass for a neighbour, so it must come and go with this counter once more.
      (void)client.erase(block[n]);
      const bool went = with_neighbour(client, {*alone}).empty();
      (void)client.put(block[n], "0");
      if (went && !with_neighbour(client, {*alone}).empty()) busy = block[n], quiet = *alone;
    }
    suspects = left;
  }
  if (busy.empty()) return 2;
  if (control) quiet = busy;  // Even the busy key itself gives the slow poller its turn.

  std::atomic<bool> done = false;
  std::thread scorer([&] {
    for (; !done; std::this_thread::sleep_for(10ms)) (void)client.increment(busy);
  });
  int failed = 0;
  milliseconds longest{0};
  for (int attempt = 0; attempt < 3; ++attempt) {
    tessera::Client game;
    for (const std::string& key : names("warm:", 20)) (void)game.put(key, "x");
    const auto start = steady_clock::now();
    if (game.submit(Request::put(quiet, "100"))) return 2;
    std::optional<tessera::Answer> answer;
    for (; !answer; std::this_thread::sleep_for(50ms)) {
      for (const tessera_result& result : game.poll()) answer.emplace(result);
    }
    const auto took = duration_cast<milliseconds>(steady_clock::now() - start);
    std::fprintf(stderr, "put %s while %s is busy: %s after %ld ms %s\n", quiet.c_str(), busy.c_str(),
                 tessera_status_name(answer->status), long(took.count()), answer->message.c_str());
    failed += answer->status != TESSERA_OK;
    longest = std::max(longest, took);
    if (!control) (void)game.erase(quiet);
  }
  done = true;
  scorer.join();
  std::printf("[%d, %ld]\n", failed, long(longest.count()));
}
"""

# On a core that they share, a server can answer within the very poll that asked it, which no network does.
*server_cores, game_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, server_cores)
with Cluster(memory="256MiB") as cluster:
    game = cluster.build(GAME)
    os.sched_setaffinity(0, [game_core])
    failed, longest = cluster.output(game, int(CONTROL))
verdict(not failed and longest < 2000, f"{failed} of 3 puts failed, and the slowest took {longest} ms")
