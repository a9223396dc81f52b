#!/usr/bin/env python3
# Marks: test
"""When update passes on its function's exception, it has written nothing, in C++ and in Python.

A purchase finds too little gold, and its function throws. A failover makes the library run the function
again, and by then another client has added gold.

On 7f6d071, include/tessera/tessera.hpp:248 and python/tessera/_client.py:108 keep an earlier run's
exception.
"""

import subprocess
import sys

from lib.harness import BIN, CHECKOUT, CONTROL, Cluster, isolate, verdict

isolate()
CPP = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main(int, char** argv) {
  tessera::Client client;
  int runs = 0;
  try {
    const auto answer = client.update(argv[1], [&](tessera::Item& item) {
      if (++runs == 1) std::cout << "read" << std::endl, std::cin.get();
      if (std::stoi(item.value) < 60) throw std::runtime_error("too little gold");
      item.value = std::to_string(std::stoi(item.value) - 60);
      return TESSERA_WRITE;
    });
    std::cout << (answer.outcome() == tessera::Outcome::kNotApplied ? "refused" : "bought");
  } catch (const std::runtime_error&) {
    std::cout << "refused";
  }
}
"""
PYTHON = r"""
import sys, tessera
runs = []
def buy(item):
    runs.append(item)
    if len(runs) == 1:
        print("read", flush=True), input()
    if int(item.value) < 60:
        raise ValueError("too little gold")
    return str(int(item.value) - 60)
try:
    print("bought" if tessera.Client().update(sys.argv[1], buy) else "refused", end="")
except ValueError:
    print("refused", end="")
"""

with Cluster(memory="256MiB", shards=1) as cluster:
    env = dict(cluster.env, PYTHONPATH=str(CHECKOUT / "python"), LD_LIBRARY_PATH=str(BIN.parent / "lib"))
    programs, buyers = {"C++": [cluster.build(CPP)], "Python": [sys.executable, "-B", "-c", PYTHON]}, {}
    for name, words in programs.items():
        cluster.run("put", name, 10).check_returncode()
        buyers[name] = cluster.spawn(
            *words, name, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        buyers[name].stdout.readline()
    if not CONTROL:
        cluster.signal(cluster.node_at(cluster.status()["shards"][0]["standbys"][0]))
        cluster.wait_whole()
    for name in buyers:
        cluster.run("put", name, 100).check_returncode()
    ends = {
        name: (buyer.communicate("\n")[0], int(cluster.run("get", name).stdout))
        for name, buyer in buyers.items()
    }
verdict(
    all(end in (("refused", 100), ("bought", 40)) for end in ends.values()),
    "; ".join(f"{name}: {told}, and {gold} of 100 gold left" for name, (told, gold) in ends.items()),
)
