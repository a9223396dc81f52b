#!/usr/bin/env python3
"""A version that was read before a restore into a new cluster matches nothing afterwards, so a stale
conditional write is refused.
"""

import contextlib

from lib.harness import CONTROL, Cluster, verdict

KEYS, ROUNDS = 400_000, 4
SOURCE = r"""
#include <cstdio>
#include <fstream>
#include <tessera/tessera.hpp>

// Either notes the version of each key in a file, or writes each key on condition of the version that was
// noted.
int main(int, char** argv) {
  tessera::Client client;
  const bool notes = argv[1] == std::string("note");
  std::fstream file(argv[2], notes ? std::ios::out : std::ios::in);
  int applied = 0;
  for (int first = 0; first < std::stoi(argv[3]); first += 500) {
    std::vector<std::string> keys;
    std::vector<tessera::Request> requests;
    for (int n = 0; n < 500; ++n) keys.push_back("player:" + std::to_string(first + n));
    for (const std::string& key : keys) {
      tessera_version version{};
      if (!notes) file >> version.slot >> version.number;
      requests.push_back(notes ? tessera::Request::get(key)
                               : tessera::Request::put(key, "stale").if_version(version));
    }
    for (const tessera::Answer& answer : client.call_all(requests)) {
      if (answer.status != TESSERA_OK && answer.status != TESSERA_CONFLICT) return 1;
      if (notes) file << answer.version.slot << ' ' << answer.version.number << '\n';
      applied += answer.status == TESSERA_OK;
    }
  }
  std::printf("%d\n", applied);
}
"""
applied = restores = 0
with Cluster(memory="512MiB") as old:
    client, versions, file = old.build(SOURCE), old.dir / "versions", old.dir / "file"
    # Each key has one value in the backup, and another by the time that a game server reads it.
    old.load("put", "player:", KEYS, 10)
    old.run("backup", file).check_returncode()
    old.load("put", "player:", KEYS, 11)
    old.output(client, "note", versions, KEYS)
    while not applied and restores < ROUNDS:
        with contextlib.nullcontext(old) if CONTROL else Cluster(memory="512MiB") as now:
            now.run("restore", file, overwrite=True).check_returncode()
            now.load("put", "player:", KEYS, 12)  # Others have written each key since.
            applied, restores = now.output(client, "write", versions, KEYS), restores + 1
verdict(
    not applied,
    (
        f"{applied} of {restores * KEYS} writes with a version from before the restore were applied over a"
        " newer value"
    ),
)
