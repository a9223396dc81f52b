#!/usr/bin/env python3
"""One flipped bit in a record's flags never lets a request id apply twice.

docs/formats.md says that no single flipped bit goes unnoticed. On 7f6d071,
src/store/write_lookup.cpp:110 trusts the header's flags without the record's checksum. The script knows
format 1, in which "has request ids" is bit 4, 18 bytes before the key. The control flips nothing.
"""

import os

from lib.damage import holders, settle
from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
SEND_AGAIN = """#include <iostream>
#include <tessera/tessera.hpp>
int main(int, char** argv) {
  tessera::Client client;
  // A game server that has run for a while.
  for (int n = 0; n < 2000; ++n) client.get("filler:" + std::to_string(n));
  client.call(tessera::Request::put(argv[1], "order 1").request_id("order-1"));
  std::cout << '"' << client.get(argv[1]).value.substr(0, 7) << '"';
}"""
with Cluster(memory="256MiB", shards=1, servers=5) as cluster:
    keys = [f"inventory:{n:04}" for n in range(32)]
    for key in keys:
        for n in 1, 2:
            cluster.run("put", key, f"order {n}" + "." * 3000, request_id=f"order-{n}").check_returncode()
    cluster.load("put", "filler:", 2000, 1200)
    program_ = cluster.build(SEND_AGAIN)
    settle(cluster)
    servers = holders(cluster)
    key, (server, at) = next(
        (key, places[0])
        for key in keys
        if len(places := [(s, at - 18) for s in servers for at in s.places(key.encode() + b"order 2")]) == 1
    )
    os.pwrite(server.memory, bytes([server.image[at] ^ (0 if CONTROL else 1 << 4)]), server.base + at)
    value = cluster.output(program_, key)
verdict(value == "order 2", f"after order 1, order 2 and a repeat of order 1, the key holds {value!r}")
