#!/usr/bin/env python3
"""A transaction starts again if a life that its function gives has gone before the commit.

This is slow-commit-stores-an-expired-key with a function, which adds the life to `latest_ms` as tessera.h
says. A game buys a boost of 400 ms, while the standby of its receipt stalls and is dropped. The gold is paid,
and another client never finds the boost. In the control no server stalls.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <csignal>
#include <cstdio>
#include <future>
#include <tessera/tessera.hpp>
using namespace std::chrono;
using tessera::Request;

tessera_action buy(void* standby, tessera_item* const* items, size_t count) {
  if (const int pid = std::exchange(*static_cast<int*>(standby), 0)) kill(pid, SIGSTOP);
  std::this_thread::sleep_for(10ms);
  for (size_t n = 0; n < count; ++n) items[n]->action = TESSERA_WRITE, items[n]->value = {"40", 2};
  items[0]->expires_at_ms = items[0]->latest_ms + 400;
  return TESSERA_WRITE;
}

int main(int, char** argv) {
  tessera::Client game, reader;
  const int standby = std::stoi(argv[1]);
  int to_stall = standby;
  if (game.put("gold{@1}", "100").status || game.put("receipt{@0}", "").status) return 2;
  const std::vector keys{Request::get("boost{@1}"), Request::get("gold{@1}"), Request::get("receipt{@0}")};
  auto unpaid_at = steady_clock::now();
  auto purchase = std::async([&] { return game.call(Request::transaction(keys, buy, &to_stall)); });
  while (purchase.wait_for(10ms) != std::future_status::ready) {
    const auto asked_at = steady_clock::now();
    if (reader.get("gold{@1}").value == "100") unpaid_at = asked_at;
  }
  const bool is_gone = purchase.get().status == TESSERA_OK && reader.get("boost{@1}").absent();
  std::printf("%d\n", is_gone && steady_clock::now() - unpaid_at < 200ms);
  if (standby) kill(standby, SIGCONT);
}
"""

isolate()
with Cluster(memory="128MiB", servers=12, groups=2, shards=2) as cluster:
    game, missing = cluster.build(GAME), 0
    for _ in range(3):
        standby = cluster.pids[cluster.node_at(cluster.status()["shards"][0]["standbys"][0])]
        missing += cluster.output(game, 0 if CONTROL else standby)
        cluster.wait_whole()
verdict(not missing, f"{missing} of 3 boosts were gone within half their life of a read of the unpaid gold")
