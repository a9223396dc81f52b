#!/usr/bin/env python3
"""Of two puts of one key that a client has in flight together, the earlier never replaces the later once
that is acknowledged.

Promise: C32 (and so B1). docs/api.md: "Requests in flight together are concurrent, except that one
client's writes to one key keep their order." Trigger: game servers that poll once a tick (8 to 15 a
second) save "tick 1" with a timeout of 1 s, and a tick later "final". Their packets are dropped for
just under 1 s. No server fails, and nobody else writes the keys. Cause: the first put ends as unknown,
and its connection is closed as silent, but the kernel still retransmits its publish. The second put has
by then seen the slot over a new connection. It sees the slot change to a plain put, takes that for a
concurrent writer's (src/store/write_doubt.cpp:42-53), and reports itself as applied and overwritten
(:78-82) without ever writing.
"""

import json
import subprocess
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <cstdio>
#include <iostream>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  constexpr int kServers = 48;
  const auto key = [&](int n) { return "match:" + std::string(argv[1]) + ":" + std::to_string(n); };
  std::vector<tessera::Client> clients(kServers);
  tessera::Client other;
  for (int n = 0; n < kServers; ++n) {
    if (other.put(key(n), "tick 0").status || clients[n].put(key(n), "tick 0").status) return 2;
    if (other.put(key(n), "tick 0").status) return 2;
  }
  std::cout << "ready" << std::endl;
  std::cin.get();

  const auto begin = steady_clock::now();
  std::vector<std::array<int, 2>> status(kServers, {-1, -1});
  std::vector<unsigned long> version(kServers);
  std::vector<std::thread> threads;
  for (int n = 0; n < kServers; ++n) {
    threads.emplace_back([&, n] {
      tessera::Client& client = clients[n];
      std::this_thread::sleep_until(begin + n * 8ms);
      for (int tick = 0; tick < 2 || client.stats().in_flight > 0; ++tick) {
        if (tick == 0) (void)client.submit(Request::put(key(n), "tick 1").timeout(1s).tag(0));
        if (tick == 1) (void)client.submit(Request::put(key(n), "final").tag(1));
        for (const tessera_result& result : client.poll()) {
          status[n][result.tag] = result.status;
          if (result.tag == 1) version[n] = result.version.number;
        }
        std::this_thread::sleep_for(milliseconds(std::stoi(argv[2])));
      }
    });
  }
  for (std::thread& thread : threads) thread.join();

  int acknowledged = 0, lost = 0;
  tessera::Client reader;
  for (int n = 0; n < kServers; ++n) {
    if (status[n][1] != TESSERA_OK) continue;
    ++acknowledged;
    const tessera::Answer now = reader.get(key(n));
    if (!now.found()) return 2;
    if (now.value != "final" && !lost++) {
      std::fprintf(stderr, "%s: put \"tick 1\" -> %s, put \"final\" -> ok with version %lu, get -> \"%s\"\n",
                   key(n).c_str(), tessera_status_name(tessera_status(status[n][0])), version[n],
                   now.value.c_str());
    }
  }
  std::printf("[%d, %d]\n", acknowledged, lost);
}
"""


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


acknowledged = lost = 0
with Cluster(memory="256MiB") as cluster:
    program = cluster.build(GAME)
    nft("add table inet cut\nadd chain inet cut in { type filter hook input priority 0; }")
    for round, tick_ms in enumerate([66, 80, 100, 125] * 2):
        game = cluster.spawn(
            program, round, tick_ms, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        game.stdout.readline()
        sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
        ports = ",".join(
            {line.split()[3].rpartition(":")[2] for line in sockets if f"pid={game.pid}," in line}
        )
        print(file=game.stdin, flush=True)
        time.sleep(0.38)
        if not CONTROL:
            nft(
                f"add rule inet cut in tcp sport {{ {ports} }} drop\nadd rule inet cut in tcp dport {{"
                f" {ports} }} drop"
            )
        time.sleep(0.93)
        nft("flush chain inet cut in")
        figures = json.loads(game.communicate()[0])
        print(f"tick of {tick_ms} ms: {figures[1]} of {figures[0]}")
        acknowledged, lost = acknowledged + figures[0], lost + figures[1]
verdict(
    not lost,
    f"{lost} of {acknowledged} acknowledged final saves were replaced by the same client's earlier save",
)
