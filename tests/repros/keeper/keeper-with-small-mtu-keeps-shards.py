#!/usr/bin/env python3
"""A keeper whose path drops its large packets leaves its shards to a healthy keeper, and puts go on.

Promises: C14 and C17 (docs/promises.md section 4 asks only for one keeper that reaches etcd and the
servers), C18 (keepers are never on a request's path). One keeper's packets of over 1,400 bytes are
dropped, as behind a tunnel with too small an MTU. With --etcd that hits only its packets to etcd, and a
home is then killed. In the control all its packets are dropped, and the other keeper takes over.

A keeper's fitness (src/keeper/keeper.cpp:138) rests on probes, pulses and a trial commit, which are all
a few bytes, and on its threads turning. Nothing asks whether a shard's folds or commits ever succeed,
and each new handshake forgets the failures (src/keeper/failover/held_servers.cpp:338). Status says
"whole" throughout. It is kin of large-packets-dropped, but here no server is at fault, so failing one
over would not help.
"""

import json
import subprocess
import sys
import time
from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, verdict


# 1,000 puts a second of 20 KB, for 25 s.
LOAD = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
int main() {
  tessera::Client client;
  const std::string value(20000, 'v');
  const auto start = steady_clock::now();
  const auto ms = [&] { return (steady_clock::now() - start) / 1ms; };
  long sent = 0, flying = 0, busy = 0, failed = 0, longest = 0;
  std::string message;
  for (; ms() < 25000 || flying; std::this_thread::sleep_for(2ms)) {
    for (; sent < std::min(ms(), 25000L); ++sent)
      ++(client.submit(tessera::Request::put("k" + std::to_string(sent % 2000), value).tag(ms())) ? busy
                                                                                                  : flying);
    for (const tessera_result& result : client.poll()) {
      --flying, longest = std::max<long>(longest, ms() - result.tag);
      if (result.status != TESSERA_OK) ++failed, message = result.message;
    }
  }
  printf("{\"failed\": %ld, \"busy\": %ld, \"longest_ms\": %ld, \"message\": \"%s\"}", failed, busy, longest,
         message.c_str());
}
"""

isolate()
with ByHand(apart=True) as cluster:
    load = cluster.spawn(cluster.build(LOAD), stdout=subprocess.PIPE)
    time.sleep(2)
    shard, to_etcd = cluster.status()["shards"][0], "--etcd" in sys.argv
    subprocess.run(
        ["nft", "-f", "-"],
        input="add table ip faults\nadd chain ip faults f { type filter hook forward priority 0; }\n"
        f"add rule ip faults f ip saddr {cluster.ips[shard['keeper'].partition('#')[0]]} "
        f"ip daddr {'' if to_etcd else '!='} {cluster.ips['etcd-0']} "
        f"ip length gt {0 if CONTROL else 1400} drop\n",
        text=True,
        check=True,
    )
    if to_etcd:
        time.sleep(2)
        cluster.kill(cluster.node_at(shard["home"]))
    puts = json.loads(load.communicate()[0])
    status = cluster.status()
keeper = "the same" if status["shards"][0]["keeper"] == shard["keeper"] else "another"
verdict(not puts["failed"], f"puts: {puts}; whole: {status['whole']}; shard 0 has {keeper} keeper")
