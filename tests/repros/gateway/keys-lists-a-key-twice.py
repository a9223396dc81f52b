#!/usr/bin/env python3
"""KEYS lists each key once, and DBSIZE never counts more keys than have ever existed.

A scan starts a shard again when its index is resized, and a writer keeps adding keys. In the control it
overwrites keys, so no index grows.
"""

from lib.gateway import in_background
from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

WRITER = r"""
#include <unistd.h>
#include <tessera/tessera.hpp>
int main(int, char** argv) {
  tessera::Client client;
  for (int batch = 0; batch < 1500; ++batch) {
    std::vector<std::string> keys;
    std::vector<tessera::Request> puts;
    for (int n = 0; n < 1000; ++n)
      keys.push_back("session:" + std::to_string((argv[1][0] == 'T' ? 0 : batch * 1000) + n));
    for (const std::string& key : keys) puts.push_back(tessera::Request::put(key, "x"));
    (void)client.call_all(puts);
    usleep(10000);
  }
}
"""

isolate()
with Cluster(memory="256MiB", shards=2) as cluster:
    redis = Resp(port := cluster.gateway())
    redis.all(("SET", f"player:{n}", "x") for n in range(5000))
    writer = cluster.spawn(cluster.build(WRITER), CONTROL)
    listed, sizes = [], []

    def list_keys():
        own = Resp(port)
        while writer.poll() is None:
            listed.append(len(own("KEYS", "player:*")))

    lister = in_background(list_keys)
    while writer.poll() is None:
        sizes.append(redis("DBSIZE"))
    lister.join()
    # No key is ever deleted, so a count above a later one is above all that had existed.
    over = [(size, later) for size, later in zip(sizes, sizes[1:] + [redis("DBSIZE")]) if size > later]
wrong = [count for count in listed if count != 5000]
verdict(
    not wrong and not over,
    f"of {len(listed)} KEYS of 5,000 keys, {len(wrong)} gave {wrong}; DBSIZE and the next one: {over}",
)
