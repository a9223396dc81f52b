#!/usr/bin/env python3
"""A blocking write ends by its timeout, also when the client has so many writes waiting that it is first
refused as busy.

Promises L14 (a request ends by its deadline) and L16 (blocking calls retry BUSY themselves, and may be
mixed with submits). Trigger: a shard does not answer (here its home and the keepers are paused). A game
has submitted two saves of 1 MiB, and then makes a blocking put with a timeout of 100 ms. It blocks
until those saves reach their own deadline of 10 s. Likewise one call_all of 60 saves with a timeout of
300 ms blocks for that long for each few of them. In the control the saves are small, so that nothing is
refused. Cause: include/tessera/tessera.hpp:452 waits for results without any limit while submit says
BUSY, and the timeout starts afresh at the submit that is accepted (src/store/store.cpp:147).
"""


from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono;
using tessera::Request;

long time_of(auto call) {
  const auto start = steady_clock::now();
  call();
  return duration_cast<milliseconds>(steady_clock::now() - start).count();
}

int main(int argc, char** argv) {
  const std::string state(std::stoi(argv[1]), 's');
  std::vector<std::string> keys;
  for (int n = 0; n < 60; ++n) keys.push_back("match:" + std::to_string(n));
  tessera::Client client;
  if (client.put("warm", "x").status) return 2;
  for (int n = 2; n < argc; ++n) kill(std::stoi(argv[n]), SIGSTOP);

  for (int n = 0; n < 2; ++n) {
    if (client.submit(Request::put(keys[n], state))) return 2;
  }
  const long lone =
      time_of([&] { (void)client.call(Request::put("lock:7", "me").if_absent().timeout(100ms)); });
  std::vector<Request> saves;
  for (const std::string& key : keys) saves.push_back(Request::put(key, state).timeout(300ms));
  const long batch = time_of([&] { (void)client.call_all(saves); });

  for (int n = argc - 1; n >= 2; --n) kill(std::stoi(argv[n]), SIGCONT);
  std::printf("[%ld, %ld]\n", lone, batch);
}
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    game = cluster.build(GAME)
    paused = [pid for name, pid in cluster.pids.items() if name.startswith("keeper")] + [
        cluster.pids[cluster.node_at(cluster.home())]
    ]
    lone, batch = cluster.output(game, 100 if CONTROL else 1 << 20, *paused)
verdict(
    lone < 1000 and batch < 1500,
    f"a put with a timeout of 100 ms blocked for {lone} ms, and a call_all with 300 ms for {batch} ms",
)
