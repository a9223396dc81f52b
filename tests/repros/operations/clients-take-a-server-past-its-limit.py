#!/usr/bin/env python3
# Marks: root
"""With 1,800 encrypted clients, a memory server stays within the memory that it says it needs, and that it
checks its cgroup for.

A container with that limit would otherwise be killed, and every server has the same clients. No cgroup
is made: this reads the server's own figure from its refusal of a made-up limit, and then measures its
anonymous memory and page tables. The kernel's memory for the sockets comes on top. Servers have the 16
threads that they take on such a machine. The control has 20 clients.
"""

import re
import subprocess
import sys
from pathlib import Path

from lib.byhand import ByHand
from lib.harness import CONTROL, isolate, program, verdict

MIB, PROCESSES, EACH = 512, 4, 5 if CONTROL else 450
GAMES = r"""
#include <deque>
#include <iostream>
#include <sys/resource.h>
#include <tessera/tessera.hpp>
int main(int, char** argv) {
  rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::deque<tessera::Client> clients;
  for (int n = std::stoi(argv[1]); n > 0; --n)
    if (!clients.emplace_back().get("k").absent()) return 1;
  std::cout << "open" << std::endl;
  std::cin.get();
}
"""


def beside_the_region(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return sum(int(re.search(name + r":\s*(\d+)", status)[1]) for name in ("RssAnon", "VmPTE")) / 1024 - MIB


class OnSixteenCores(ByHand):
    def spawn(self, *words, **options):
        return super().spawn(
            *words, *(("--prefault", "--threads", 16) if "--listen" in words else ()), **options
        )


isolate()
with OnSixteenCores(memory=f"{MIB}MiB", servers=4, code="2+1") as cluster:
    refusal = subprocess.run(
        [
            "unshare",
            "-m",
            "sh",
            "-c",
            'mount -t tmpfs none /sys/fs/cgroup && echo 1 > /sys/fs/cgroup/memory.max && exec "$@"',
            "sh",
            program("tessera-memd"),
            "--memory",
            f"{MIB}MiB",
            "--secret-file",
            cluster.dir / "secret",
        ],
        capture_output=True,
        text=True,
        timeout=5,
    ).stderr
    stated = int(re.search(r"needs (\d+) MiB more", refusal)[1])
    config = cluster.dir / "cluster.toml"  # Between machines this is the default.
    config.write_text('encryption = "always"\n' + config.read_text() + "\n[client]\nremembered_keys = 16\n")
    servers = [pid for node, pid in cluster.pids.items() if node.startswith("memd")]
    print("MiB beside the region, before:", [round(beside_the_region(pid)) for pid in servers])
    games = [
        cluster.spawn(cluster.build(GAMES), EACH, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for _ in range(PROCESSES)
    ]
    if not all(game.stdout.readline() for game in games):
        sys.exit("a client failed")
    used = [beside_the_region(pid) for pid in servers]
verdict(
    max(used) <= stated,
    f"with {PROCESSES * EACH} idle clients, {sum(mib > stated for mib in used)} of {len(used)} "
    f"servers are past their stated {stated} MiB: {min(used):.0f} to {max(used):.0f} MiB",
)
