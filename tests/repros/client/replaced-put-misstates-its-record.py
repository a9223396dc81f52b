#!/usr/bin/env python3
"""A put that a failover applied, and that a rival then replaced, answers with the version and the expiry
that readers saw.

Promise: `version` and `expires_at_ms` of tessera_result in tessera.h. Trigger: clients that poll once a
tick have puts with a life of an hour at every step when the home is killed. Another client reads the keys
and puts them before those poll again. The control kills nothing.
"""

from lib.harness import CONTROL, Cluster, verdict

PUTS = r"""
#include <csignal>
#include <cstdio>
#include <map>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  constexpr int kWriters = 48;
  const int home = std::stoi(argv[1]);  // 0 in the control.
  const auto key = [](int n) { return "session:" + std::to_string(n); };
  const auto owns = [](int n) { return n % 2 == 0; };
  tessera::Client rival;
  std::vector<tessera::Client> writers(kWriters);
  for (int n = 0; n < kWriters; ++n) {
    if (rival.put(key(n), "old").status || writers[n].put(owns(n) ? key(n) : "other", "old").status) return 2;
  }
  std::map<int, tessera_result> answers;
  const auto poll = [&](int n, auto wait) {
    for (const tessera_result& result : writers[n].poll(wait)) answers[n] = result;
  };
  for (int n = 0; n < kWriters; ++n) {
    if (writers[n].submit(tessera::Request::put(key(n), "new").expire_after(1h).timeout(60s))) return 2;
    for (int ticks = 1 + n / 2 % 4; ticks > 0; --ticks) poll(n, 0ms), std::this_thread::sleep_for(2ms);
  }
  if (home) kill(home, SIGKILL);
  std::vector<tessera::Answer> read;
  for (int n = 0; n < kWriters; ++n) {
    read.push_back(rival.get(key(n)));
    if (rival.put(key(n), "rival").status) return 2;
  }
  int late = 0, expiries = 0, versions = 0;
  for (int n = 0; n < kWriters; ++n) {
    if (answers.contains(n)) continue;
    while (!answers.contains(n)) poll(n, 100ms);
    if (read[n].value != "new" || answers[n].status != TESSERA_OK) continue;
    ++late;
    expiries += answers[n].expires_at_ms != read[n].expires_at_ms;
    versions += answers[n].version != read[n].version;
  }
  std::printf("[%d, %d, %d]\n", late, expiries, versions);
}
"""

total = [0, 0, 0]
for _ in range(3):
    with Cluster(memory="256MiB", shards=1) as cluster:
        home = 0 if CONTROL else cluster.pids[cluster.node_at(cluster.home())]
        total = [a + b for a, b in zip(total, cluster.output(cluster.build(PUTS), home))]
if not total[0]:
    raise SystemExit("no put was read and replaced before its answer")
verdict(
    not any(total[1:]),
    f"of {total[0]} puts that were read and replaced, {total[1]} answered with another expiry and"
    f" {total[2]} with another version",
)
