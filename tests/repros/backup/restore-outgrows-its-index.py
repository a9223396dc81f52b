#!/usr/bin/env python3
"""After a power cut, the backup of a cluster that is not full fits back into that cluster.

backup.md, "After a power cut", and sizing.md: even "the backup of a full cluster fits one of the same size".
812,000 small keys fill 77% of the index. Keepers rightly leave it at that size, since the next costs a
quarter of the room. But in the order of the file a few of the same keys found no slot. The index then grew
after all, the shard was full for good, and the restore stopped just short of its end. Until one ends, every
key answers "lost", and none can be deleted. In the control there are 600,000 keys.
"""

import time

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict

KEYS = 600_000 if CONTROL else 812_000
LOAD = r"""
#include <tessera/tessera.hpp>
#include <thread>
int main(int, char** words) {
  tessera::Client client({.timeout = std::chrono::seconds(20)});
  const std::string value(50, 'x');
  for (int first = 0, refusals = 0; first < atoi(words[1]) && refusals < 500;) {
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
    cluster.spawn(cluster.build(LOAD), KEYS).wait()
    time.sleep(8)
    before = look()
    cluster.run("backup", backup).check_returncode()
    cluster.kill(*cluster.servers)
    for server in cluster.servers:
        cluster.boot(server)
    time.sleep(5)
    cluster.run("accept-loss", yes=True, timeout_s=60).check_returncode()
    for attempt in 1, 2:
        if (
            restore := cluster.run("restore", backup, keep_existing=True, without_archive=True, threads=2)
        ).returncode == 0:
            break
    after, get = look(), cluster.run("get", "k1")
verdict(
    restore.returncode == 0,
    f"it had {before}; restore {attempt} exited {restore.returncode}, with {after};"
    f" a get says: {(get.stdout + get.stderr).decode().strip()[:100]}",
)
