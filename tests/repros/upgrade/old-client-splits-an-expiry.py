#!/usr/bin/env python3
# Marks: open
"""A snapshot judges all its keys' expiries by one instant, also beside a client of 0.4.0.

No server fails. An offer and its escrow have the same time of expiry, so a snapshot must show both or
neither. A bidder that still has the old library makes refused bids for the offer. Its monotonic clock runs 4%
fast, which the promises allow. In the control the same bidder has the new library.
"""

import subprocess

from lib import harness
from lib.byhand import ByHand
from lib.earlier import programs_of
from lib.harness import CONTROL, isolate, verdict
from lib.upgrade import roll

OLD, NEW = programs_of("209b6c9d", "TESSERA_LAST_RELEASE_BIN"), harness.BIN
FAST_CLOCK = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  static long first;
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME) return result;
  long ns = now->tv_sec * 1000000000L + now->tv_nsec;
  if (!first) first = ns;
  ns += (ns - first) / 25;
  now->tv_sec = ns / 1000000000L, now->tv_nsec = ns % 1000000000L;
  return result;
}"""
BIDDER = r"""
#include <tessera/tessera.hpp>
int main() {
  tessera::Client bidder;
  const tessera_version other = bidder.put("other", "old").version;
  while (!bidder.put_if_version("offer{@0}", "bid", other).found()) continue;
}
"""
GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client game;
  int halves = 0;
  for (int pair = 0; pair < 60; ++pair) {
    const std::int64_t end = game.time_ms() + 200;
    const auto put = [&](std::string_view key) { return tessera::Request::put(key, "sword").expire_at(end); };
    if (!game.commit({put("offer{@0}"), put("escrow{@1}")}).found()) continue;
    bool half = false;
    while (!half && game.time_ms() <= end + 1) {
      const tessera::Answer seen = game.snapshot({"escrow{@1}", "offer{@0}"});
      half = seen.found() && seen.steps[0].value != seen.steps[1].value;
    }
    halves += half;
  }
  std::printf("%d\n", halves);
}
"""

isolate()
harness.BIN = OLD
with ByHand(shards=2) as cluster:
    program = None if CONTROL else cluster.build(BIDDER)
    roll(cluster, NEW, *cluster.keepers)
    shim, game = cluster.dir / "shim.so", cluster.build(GAME)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=FAST_CLOCK, check=True)
    bidder = cluster.spawn("env", f"LD_PRELOAD={shim}", program or cluster.build(BIDDER))
    halves = cluster.output(game)
    assert bidder.poll() is None
verdict(not halves, f"snapshots showed half of {halves} of 60 pairs")
