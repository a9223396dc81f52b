#!/usr/bin/env python3
"""After a blocking put has ended as unknown, the same client's next blocking write of the key decides what
the key holds.

Promise: C32 (one client's writes to one key keep their order), if that is read to cover calls made one
after another. C12 lets an unknown write take effect "perhaps later", so each history here is still
linearizable. But a caller then has no write with which to settle an unknown put. Trigger: clients
create keys with blocking puts (timeout 1 s), and their packets are dropped for 0.93 s. No server fails,
and each key has one writer. After an unknown put, half the clients erase the key, which answers
"absent". The others put "final", which answers "ok". Cause: the silent connection is closed
(src/verbs/link.cpp:140), but the kernel still retransmits the first put's publish. An erase that finds
no record writes nothing and leaves the claim standing (src/store/write_lookup.cpp:83). A put waits 10
ms for that claim, and if the publish lands meanwhile it counts itself as overwritten
(src/store/write_doubt.cpp:42-53, :78-82).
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
  constexpr int kClients = 96;
  std::vector<tessera::Client> clients(kClients);
  std::vector<std::string> keys(kClients);
  std::vector<int> second(kClients, -1);
  for (int n = 0; n < kClients; ++n) {
    if (clients[n].put("warm:" + std::to_string(n), "1").status) return 2;
  }
  std::cout << "ready" << std::endl;
  std::cin.get();

  const auto end = steady_clock::now() + 1s;
  std::vector<std::thread> threads;
  for (int n = 0; n < kClients; ++n) {
    threads.emplace_back([&, n] {
      tessera::Client& client = clients[n];
      tessera_status first = TESSERA_OK;
      for (int i = 0; first == TESSERA_OK && steady_clock::now() < end; ++i) {
        keys[n] = "match:" + std::string(argv[1]) + ":" + std::to_string(n) + ":" + std::to_string(i);
        first = client.call(Request::put(keys[n], "first").timeout(1s)).status;
      }
      if (first != TESSERA_UNKNOWN && first != TESSERA_OK) return;
      if (n % 4 == 0) {
        second[n] = client.erase(keys[n]).status;
      } else {
        std::this_thread::sleep_for(
            milliseconds(std::stoi(argv[2]) + (n * 37 % kClients) * std::stoi(argv[3]) / kClients));
        second[n] = client.put(keys[n], "final").status;
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  std::this_thread::sleep_for(1200ms);

  int erased = 0, back = 0, saved = 0, lost = 0;
  tessera::Client reader;
  for (int n = 0; n < kClients; ++n) {
    if (second[n] != TESSERA_OK && second[n] != TESSERA_ABSENT) continue;
    const tessera::Answer now = reader.get(keys[n]);
    if (!now.found() && !now.absent()) return 2;
    if (n % 4 == 0) {
      ++erased, back += now.found();
    } else {
      ++saved, lost += now.value != "final";
      if (now.value != "final")
        std::fprintf(
            stderr, "%s holds \"%s\" after a put of \"final\" that began %d ms after the unknown one ended\n",
            keys[n].c_str(), now.value.c_str(),
            std::stoi(argv[2]) + (n * 37 % kClients) * std::stoi(argv[3]) / kClients);
    }
  }
  std::printf("[%d, %d, %d, %d]\n", erased, back, saved, lost);
}
"""


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


totals = [0] * 4
with Cluster(memory="256MiB", shards=1) as cluster:
    program = cluster.build(GAME)
    nft("add table inet cut\nadd chain inet cut in { type filter hook input priority 0; }")
    for round in range(12):
        game = cluster.spawn(
            program, round, 620, 160, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        game.stdout.readline()
        sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
        ports = ",".join(
            {line.split()[3].rpartition(":")[2] for line in sockets if f"pid={game.pid}," in line}
        )
        print(file=game.stdin, flush=True)
        time.sleep(0.1)
        if not CONTROL:
            nft(
                f"add rule inet cut in tcp sport {{ {ports} }} drop\nadd rule inet cut in tcp dport {{"
                f" {ports} }} drop"
            )
        time.sleep(0.93)
        nft("flush chain inet cut in")
        totals = [a + b for a, b in zip(totals, json.loads(game.communicate()[0]))]
erased, back, saved, lost = totals
verdict(
    not back and not lost,
    (
        f"{back} of {erased} erased keys came back, and {lost} of {saved} acknowledged puts gave way to the"
        " same client's earlier put"
    ),
)
