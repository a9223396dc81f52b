#!/usr/bin/env python3
"""After a loss of blocks, the backup of a cluster that is not full fits back into that cluster.

Small keys take 97% of the room, and then lose blocks. The index that their restore leaves must be no larger
than the room allows, or the restore stops as full, or leaves the cluster full. The control fills 70%.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

SHARE, SAMPLE = 0.7 if CONTROL else 0.97, 500_000
LOAD = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  tessera::Client client({.timeout = std::chrono::seconds(20)});
  const std::string value(50, 'x');
  for (int first = atoi(words[1]), refusals = 0; first < atoi(words[2]) && refusals < 500;) {
    const auto next = std::chrono::steady_clock::now() + std::chrono::milliseconds(20);
    std::vector<std::string> keys;
    std::vector<tessera::Request> puts;
    for (int n = first; n < first + 500; ++n) keys.push_back("k" + std::to_string(n));
    for (const std::string& key : keys) puts.push_back(tessera::Request::put(key, value));
    bool stored = true;
    for (const tessera::Answer& answer : client.call_all(puts)) stored &= answer.status == TESSERA_OK;
    stored ? first += 500 : ++refusals;
    std::this_thread::sleep_until(next);
  }
}
"""


def look():
    status = cluster.status()
    return (
        f"{status['keys']} keys in {status['index_slots']} slots, {status['live_bytes'] >> 20} of"
        f" {status['usable_bytes'] >> 20} MiB{', full' * status['full']}"
    )


isolate()
with ByHand(servers=6, code="4+1", shards=1, memory="128MiB", silence_ms=3000) as cluster:
    cluster.has_backup, backup = True, cluster.dir / "monday.backup"
    cluster.spawn(load := cluster.build(LOAD), 0, SAMPLE).wait()
    time.sleep(4)
    sampled = cluster.status()
    cluster.spawn(load, SAMPLE, int(SAMPLE * SHARE * sampled["usable_bytes"] / sampled["live_bytes"])).wait()
    time.sleep(8)
    before = look()
    cluster.run("backup", backup).check_returncode()
    holders = [cluster.node_at(address) for address in cluster.by_duty()[:2]]
    cluster.kill(*holders)
    for server in holders:
        cluster.boot(server)
    time.sleep(5)
    cluster.run("accept-loss", yes=True, timeout_s=60).check_returncode()
    restore = cluster.run("restore", backup, keep_existing=True, threads=2)
    time.sleep(15)
    after, put = look(), cluster.run("put", "new", "value")
verdict(
    restore.returncode == put.returncode == 0,
    f"it had {before}; the restore exited {restore.returncode}, with {after}; a put exited {put.returncode}",
)
