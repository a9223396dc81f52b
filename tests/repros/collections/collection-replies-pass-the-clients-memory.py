#!/usr/bin/env python3
# Marks: open
"""A client that reads many collections at once holds about its max_in_flight_bytes, as it does for strings.

It builds all replies as soon as their keys have arrived, and nothing makes them wait for memory. In the
control the keys hold strings of the same size.
"""

from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, verdict

GAME = r"""
#include <cstdio>
#include <fstream>
#include <tessera/tessera.hpp>
using namespace std::chrono;

int main(int, char** argv) {
  tessera::Client client({.max_in_flight_mib = 32});
  int left = 0, failed = 0;
  for (int n = 0; n < 1000; ++n) {
    const std::string key = "board:" + std::to_string(n % 10);
    const tessera::CollectionCommand all("lrange", key, 0, -1);
    left += client.submit(argv[1][0] == 's' ? tessera::Request::get(key) : all.request()) == TESSERA_OK;
  }
  const int accepted = left;
  duration<double> longest{};
  while (left > 0) {
    const auto began = steady_clock::now();
    const tessera::Results results = client.poll();
    longest = std::max<duration<double>>(longest, steady_clock::now() - began);
    for (const tessera_result& result : results) --left, failed += result.status != TESSERA_OK;
  }
  std::ifstream status("/proc/self/status");
  std::string line;
  while (std::getline(status, line) && !line.starts_with("VmHWM")) continue;
  std::printf("[%d, %d, %ld, %f]\n", accepted, failed, std::stol(line.substr(6)) / 1024, longest.count());
}
"""
# The limit, the whole cache of pages, and ample room for the rest.
MOST_MIB = 32 + 256 + 100

isolate()
with Cluster(memory="512MiB") as cluster:
    store = Resp(cluster.gateway(threads=1, timeout_ms=10_000))
    for n in range(10):
        words = (
            ("SET", f"board:{n}", "." * 800_000) if CONTROL else ("RPUSH", f"board:{n}", *["." * 4000] * 200)
        )
        if isinstance(reply := store(*words), Refused):
            raise SystemExit(f"the keys did not load: {reply}")
    accepted, failed, peak, longest = cluster.output(cluster.build(GAME), "strings" if CONTROL else "lists")
verdict(
    peak <= MOST_MIB,
    f"{accepted} reads ({failed} failed) took {peak} MiB under a limit of 32, and one poll took"
    f" {longest:.2f} s",
)
