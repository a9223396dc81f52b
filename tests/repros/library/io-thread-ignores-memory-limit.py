#!/usr/bin/env python3
"""With io_thread too, max_in_flight_mib bounds the answers that a client holds.

tessera.h: it "bounds the bytes of requests and of answers that the client holds". The I/O thread copies
every answer into its ticket (Driver::keep_results), once for each get even of one key, and Intake counts
only the requests' bytes. Here 400 players ask for the same 4 MiB map in one tick. The control is the same
program without io_thread.
"""

from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <sys/resource.h>
#include <unistd.h>
#include <cstdio>
#include <tessera/tessera.hpp>

int main(int, char** argv) {
  tessera::ClientOptions options;
  options.io_thread = argv[1][0] == 'F';
  options.max_in_flight_mib = 32;
  tessera::Client client(options);
  (void)client.put("map", std::string(4 << 20, 'x'));
  int waiting = 0, found = 0;
  for (int n = 0; n < 400; ++n) waiting += client.submit(tessera::Request::get("map")) == TESSERA_OK;
  for (; waiting > 0; usleep(50'000)) {  // 20 ticks a second.
    for (tessera::Results batch = client.poll(); !batch.empty(); batch = client.poll()) {
      for (const tessera_result& result : batch) --waiting, found += result.status == TESSERA_OK;
    }
  }
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf("[%ld, %d]", usage.ru_maxrss >> 10, found);
}
"""

with Cluster(memory="256MiB") as cluster:
    peak, found = cluster.output(cluster.build(GAME), CONTROL)
verdict(peak < 200, f"with a limit of 32 MiB, {found} gets took the game to {peak} MiB")
