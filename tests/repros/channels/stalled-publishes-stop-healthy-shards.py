#!/usr/bin/env python3
# Marks: open
"""A client's writes to a healthy group go on while its publishes wait for a group that is out.

One of two groups is paused. In each of 20 ticks a second, a game saves 10 keys of the healthy group, and
publishes 300 short messages on 100 channels. The control puts 300 keys of both groups in place of the
messages.
"""

import os
import signal

from lib.gateway import pause
from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono_literals;
using tessera::Request;
int main(int count, char**) {
  tessera::Client client;
  std::vector<std::string> names, healthy;
  for (int n = 0; n < 100; ++n) names.push_back("match:" + std::to_string(n));
  for (auto& name : names)
    (void)client.put(name, "x"), (void)client.put("save:" + name, "x"), (void)client.publish(name, "x");
  std::puts("ready"), std::fflush(stdout), std::getchar();
  for (auto& name : names)
    if (client.call(Request::get("save:" + name).timeout(50ms)).found()) healthy.push_back("save:" + name);
  int offered = 0, saved = 0, refused = 0;
  std::string why;
  auto next = std::chrono::steady_clock::now();
  for (int tick = 0; tick < 420; ++tick) {
    for (int n = 0; n < 300 && tick < 400; ++n)
      (void)client.submit(count > 1 ? Request::put(names[n % 100], "goal")
                                    : Request::publish(names[n % 100], "goal"));
    for (int n = 0; n < 10 && tick < 400; ++n, ++offered)
      if (client.submit(Request::put(healthy.at(n), "state").tag(1)) != TESSERA_OK)
        ++refused, why = client.last_error();
    for (next += 50ms; std::chrono::steady_clock::now() < next;)
      for (const tessera_result& result : client.poll(1ms))
        saved += result.tag == 1 && result.status == TESSERA_OK;
  }
  std::printf("%d %d %d %s\n", offered, saved, refused, why.c_str());
}
"""
isolate()
with Cluster(memory="256MiB", servers=6, groups=2, code="2+1", shards=2) as cluster:
    game = cluster.spawn(cluster.build(GAME), *["puts"] * CONTROL, stdin=-1, stdout=-1, text=True)
    game.stdout.readline()
    out = [
        cluster.pids[cluster.node_at(s["address"])] for s in cluster.status()["servers"] if s["group"] == 1
    ]
    pause(*out)
    offered, saved, refused, *why = game.communicate("\n", timeout=80)[0].split()
    for pid in out:
        os.kill(pid, signal.SIGCONT)
verdict(
    int(saved) > 0.95 * int(offered),
    f"{saved} of {offered} writes to the healthy group were saved, and {refused} were refused:"
    f" {' '.join(why)}",
)
