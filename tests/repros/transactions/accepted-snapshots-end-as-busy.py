#!/usr/bin/env python3
# Marks: open
"""A blocking call and `AsyncClient` wait out "busy" until their deadline, also for a transaction.

There is no fault. A client with `max_in_flight_mib` of 8 takes 40 snapshots side by side, each of 7 MiB. The
library accepts them all, and then ends some with the result TESSERA_BUSY, as their reads meet. The bindings
repeat only a refusal of the submit, so the caller gets "busy" at once, with 10 s left. The gateway alone
repeats it. With the default of 256 MiB it takes 30 snapshots of 60 MiB. The control reads the keys with gets.
"""

import asyncio

from lib.harness import CONTROL, Cluster, isolate_with_package, verdict

tessera = isolate_with_package()
KEYS, READS = [f"map:{number}" for number in range(112)], 40
GAME = """
#include <cstdio>
#include <tessera/tessera.hpp>
int main(int, char** words) {
  tessera::Client client({.max_in_flight_mib = 8});
  std::vector<std::string> keys;
  for (int number = 0; number < 112; ++number) keys.push_back("map:" + std::to_string(number));
  std::vector<tessera::Request> gets, all;
  for (const std::string& key : keys) gets.push_back(tessera::Request::get(key));
  for (int read = 0; read < 40; ++read) {
    if (*words[1] == '1') all.insert(all.end(), gets.begin(), gets.end());
    else all.push_back(tessera::Request::transaction(gets));
  }
  int busy = 0;
  for (const tessera::Answer& answer : client.call_all(all)) busy += answer.status == TESSERA_BUSY;
  std::printf("%d", busy);
}
"""


async def play():
    async with tessera.AsyncClient(cluster.env["TESSERA_CONFIG"], max_in_flight_mib=8) as game:
        await game.multi_put(dict.fromkeys(KEYS, bytes(65536)))
        read = game.multi_get if CONTROL else game.snapshot
        ends = await asyncio.gather(*(read(KEYS) for _ in range(READS)), return_exceptions=True)
        return sum(isinstance(end, tessera.Error) and end.status == tessera.Status.BUSY for end in ends)


with Cluster(memory="256MiB") as cluster:
    in_python, in_cpp = asyncio.run(play()), cluster.output(cluster.build(GAME), int(CONTROL))
verdict(not in_python + in_cpp, f"of {READS} reads, {in_python} ended as busy in Python, and {in_cpp} in C++")
