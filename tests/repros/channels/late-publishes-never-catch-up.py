#!/usr/bin/env python3
# Marks: open
"""A client's publishes work again within 10 s of a server's failure, or of the end of a burst.

Promises: P4 and P34. A game publishes 960 messages of 1,200 bytes a second, on 120 ticks, and gives each
300 ms. That takes a tenth of the servers' links of 100 Mbit/s. The home then falls silent, and is failed over
in half a second. With `--burst` nothing fails and the timeout is the default of 10 s, but the game, whose
messages now have 10 KB, offers 20 times as much for 15 s. The control has neither.
"""

import json
import signal
import subprocess
import sys
import time

from lib.harness import CONTROL, Cluster, isolate, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono;
int main(int, char** argv) {
  const int timeout_ms = std::stoi(argv[1]), burst_s = std::stoi(argv[2]), seconds = std::stoi(argv[3]);
  tessera::Client client({.timeout = milliseconds(timeout_ms)});
  const int usual = std::stoi(argv[4]);
  const std::string message(9600 / usual, 'm');
  const auto began = steady_clock::now();
  auto tick = began;
  for (int second = 0; second < seconds; ++second) {
    int sent = 0, failed = 0, saved = 0;
    (void)client.submit(tessera::Request::put("save", "state").tag(1));
    while (tick < began + (second + 1) * 1s) {
      for (int n = second >= 5 && second < 5 + burst_s ? 20 * usual : usual; n > 0; --n)
        failed += client.submit(tessera::Request::publish("chat", message)) != TESSERA_OK;
      for (tick += 8333us; steady_clock::now() < tick;) {
        for (const tessera_result& result : client.poll(tick - steady_clock::now())) {
          if (result.tag == 1) saved += result.status == TESSERA_OK;
          else ++(result.status == TESSERA_OK ? sent : failed);
        }
      }
    }
    std::printf("[%d, %d, %d]\n", sent, failed, saved), std::fflush(stdout);
  }
}
"""
isolate()
BURST = "--burst" in sys.argv
TIMEOUT_MS, BURST_S, SECONDS, PER_TICK = (10_000, 15 * (not CONTROL), 55, 1) if BURST else (300, 0, 30, 8)
subprocess.run("ip link set lo mtu 9000".split(), check=True)

with Cluster(memory="512MiB", shards=1) as cluster:
    program = cluster.build(GAME)
    rules = ["qdisc add dev lo root handle 1: htb default 99"]
    ports = [server["address"].rpartition(":")[2] for server in cluster.status()["servers"]]
    for n, (port, way) in enumerate(((port, way) for port in ports for way in ("sport", "dport")), 1):
        rules += [
            f"class add dev lo parent 1: classid 1:{n} htb rate 100mbit burst 64k quantum 10000",
            f"qdisc add dev lo parent 1:{n} bfifo limit 600k",
            f"filter add dev lo parent 1: protocol ip u32 match ip {way} {port} 0xffff flowid 1:{n}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)
    home = cluster.node_at(cluster.home())
    game = cluster.spawn(program, TIMEOUT_MS, BURST_S, SECONDS, PER_TICK, stdout=subprocess.PIPE)
    time.sleep(5.5)
    if not CONTROL and not BURST:
        cluster.signal(home, signal.SIGSTOP)
    sent, failed, saved = zip(*map(json.loads, game.communicate()[0].splitlines()))
    whole = cluster.status()["whole"]
if len(sent) != SECONDS or min(sent[1:5]) == 0:
    sys.exit(f"the publishes did not work at first: {sent}")
print("published in each second:", sent)
verdict(
    sum(failed[-10:]) == 0,
    f"in the last 10 s, {sum(sent[-10:])} publishes succeeded and {sum(failed[-10:])} failed, "
    f"while {sum(saved[-10:])} of the same client's 10 puts succeeded; whole: {whole}",
)
