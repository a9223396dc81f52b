#!/usr/bin/env python3
"""With io_thread "a request ends by the next tick" (tessera.h), and at the latest by its deadline.

Since 97cd8b9 a game that polls "until it returns none" gets only half of max_in_flight_mib in a tick, since
the I/O thread copies more only afterwards. Every later result waits behind those answers, and a get of
another large value is not even started. This is the game of io-thread-ignores-memory-limit, with one put and
one get more, each with a deadline of 2 s. The control is the same program without io_thread.
"""

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
GAME = r"""
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>
using namespace std::chrono;

int main(int, char** argv) {
  tessera::ClientOptions options;
  options.io_thread = argv[1][0] == 'F';
  options.max_in_flight_mib = 32;
  tessera::Client client(options);
  (void)client.put("map", std::string(4 << 20, 'x'));
  (void)tessera::Client().put("inventory", std::string(100'000, 'x'));
  int waiting = 2, put_ms = -1, get_status = -1;
  for (int n = 0; n < 400; ++n) waiting += client.submit(tessera::Request::get("map")) == TESSERA_OK;
  steady_clock::time_point start;
  for (int tick = 0; waiting > 0; ++tick, usleep(50'000)) {  // 20 ticks a second.
    if (tick == 4) {
      start = steady_clock::now();
      if (client.submit(tessera::Request::put("sword", "bought").timeout(2s).tag(1))) return 3;
      if (client.submit(tessera::Request::get("inventory").timeout(2s).tag(2))) return 3;
    }
    for (tessera::Results batch = client.poll(); !batch.empty(); batch = client.poll()) {
      for (const tessera_result& result : batch) {
        --waiting;
        if (result.tag == 1) put_ms = (steady_clock::now() - start) / 1ms;
        if (result.tag == 2) get_status = result.status;
      }
    }
  }
  std::printf("[%d, \"%s\"]", put_ms, tessera_status_name(tessera_status(get_status)));
}
"""

with Cluster(memory="256MiB") as cluster:
    put_ms, get = cluster.output(cluster.build(GAME), CONTROL)
verdict(put_ms < 2000 and get == "ok", f"the put's result came after {put_ms} ms, and the get ended as {get}")
