#!/usr/bin/env python3
"""A client stays within twice its max_in_flight_bytes (256 MiB) while its gets time out behind a slow
link.

It asks for 1,000 values of 100 kB a second, with a deadline of 200 ms, and the servers that hold only
blocks reach it at 100 Mbit/s. The control has no slow link. On 7f6d071, a get that times out stops
counting (src/store/get_batch.cpp:251), but keeps its buffer and its place in the connection's queue.
"""

import subprocess

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, until, verdict

SOURCE = r"""
#include <cstdio>
#include <fstream>
#include <tessera/tessera.hpp>
using namespace std::chrono;
int main() {
  tessera::Client client({.timeout = 200ms});
  const auto start = steady_clock::now();
  long found = 0, failed = 0, busy = 0, size = 0, resident = 0;
  for (int tick = 1; tick <= 400 && resident < 1024 * 256; ++tick) {
    for (int i = 0; i < 50; ++i)
      busy += client.submit(tessera::Request::get("k" + std::to_string(rand() % 1000))) != TESSERA_OK;
    do {
      for (const auto& result : client.poll(1ms)) ++(result.status == TESSERA_OK ? found : failed);
    } while (steady_clock::now() < start + tick * 50ms);
    std::ifstream("/proc/self/statm") >> size >> resident;
  }
  std::printf(R"({"mib": %ld, "seconds": %ld, "in_flight": %lu, "found": %ld, "failed": %ld, "busy": %ld})",
              resident / 256, duration_cast<seconds>(steady_clock::now() - start).count(),
              client.stats().in_flight, found, failed, busy);
}
"""

isolate()
with ByHand(apart=True, clients=1, silence_ms=2000) as cluster:
    until(lambda: not cluster.load("put", "k", 1000, 100_000)["failure"], 20, "the data is loaded")
    game = cluster.build(SOURCE)
    until(lambda: cluster.status()["log_bytes"] == 0, 10, "the log is folded")
    hosts = [
        server["address"].partition(":")[0]
        for server in cluster.status()["servers"]
        if not server["homes"] + server["standbys"]
    ]
    for rule in (
        ()
        if CONTROL
        else (
            "qdisc add dev client-0 root handle 1: htb",
            "class add dev client-0 parent 1: classid 1:1 htb rate 100mbit quantum 65536",
            *(
                f"filter add dev client-0 parent 1: protocol ip u32 match ip src {host} flowid 1:1"
                for host in hosts
            ),
        )
    ):
        subprocess.run(["tc", *rule.split()], check=True)
    end = cluster.output(*cluster.inside["client-0"], game)
verdict(
    end["mib"] <= 512,
    "{mib} MiB resident after {seconds} s, with {in_flight} gets in flight; {found} found, {failed} failed,"
    " {busy} refused as busy".format(**end),
)
