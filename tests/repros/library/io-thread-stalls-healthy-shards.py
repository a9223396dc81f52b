#!/usr/bin/env python3
"""With io_thread, writes to a healthy shard go on while another shard takes none.

docs/api.md#overload refuses only "writes to that shard", and docs/promises.md says that "other keys work".
With io_thread the first write that one shard refuses as busy blocks the single queue of all writes
(Driver::feed, src/library/driver.cpp), and submit then refuses every write (threaded_client.cpp,
holds_back_writes_). The control is the same program without io_thread.
"""

import os
import signal
import subprocess

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

int main(int, char** argv) {
  tessera::ClientOptions options;
  options.io_thread = argv[1][0] == 'F';
  tessera::Client client(options);
  std::vector<std::string> keys[2];  // Of the healthy group, and of the other.
  std::vector<tessera::Request> gets;
  std::vector<std::string> all;
  for (int n = 0; n < 4000; ++n) all.push_back("player:" + std::to_string(n));
  for (const std::string& key : all) (void)client.put(key, "x");
  std::puts("ready"), std::fflush(stdout), std::getchar();
  for (const std::string& key : all) gets.push_back(tessera::Request::get(key).timeout(700ms));
  const auto answers = client.call_all(gets);
  for (size_t n = 0; n < all.size(); ++n) keys[answers[n].found() ? 0 : 1].push_back(all[n]);

  // 20 ticks a second, each with 50 saves of 1,200 bytes for each group.
  const std::string value(1200, 'x');
  long offered = 0, saved = 0;
  for (int tick = 0; tick < 440; ++tick) {
    for (int n = 0; n < 100 && tick < 400; ++n) {
      const auto& group = keys[n % 2];
      (void)client.submit(tessera::Request::put(group[(tick * 50 + n / 2) % group.size()], value).tag(n % 2));
      offered += n % 2 == 0;
    }
    for (const auto end = steady_clock::now() + 50ms; steady_clock::now() < end;) {
      for (const tessera_result& result : client.poll(5ms))
        saved += result.tag == 0 && result.status == TESSERA_OK;
    }
  }
  std::printf("%ld %ld %zu\n", saved, offered, keys[0].size());
}
"""

with Cluster(memory="256MiB", servers=6, groups=2, code="2+1", shards=2) as cluster:
    game = cluster.spawn(cluster.build(GAME), CONTROL, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    game.stdout.readline()
    for server in cluster.status()["servers"]:
        if server["group"] == 1:  # Group 1 is cut off.
            os.kill(cluster.pids[cluster.node_at(server["address"])], signal.SIGSTOP)
    saved, offered, keys = map(int, game.communicate(b"\n")[0].split())
    for pid in cluster.pids.values():
        os.kill(pid, signal.SIGCONT)
verdict(
    saved > 0.95 * offered, f"{saved} of {offered} writes to the {keys} keys of the healthy group were saved"
)
