#!/usr/bin/env python3
# Marks: test
"""C++ multi_get, which takes "any range of strings", gives each key its own value when the range makes its
strings as it goes, or refuses to compile.

On 7f6d071, include/tessera/tessera.hpp:357 keeps views of strings that have ended.
"""

import subprocess

from lib.harness import CONTROL, Cluster, isolate, verdict

isolate()
SOURCE = r"""
#include <iostream>
#include <ranges>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client;
  const auto keys =
      std::views::iota(0, 50) | std::views::transform([](int id) { return "player:" + std::to_string(id); });
  for (const std::string& key : keys) (void)client.put(key, "the inventory of " + key);
  const auto answers = client.multi_get(KEYS);
  int wrong = 0, others = 0;
  for (int id = 0; id < 50; ++id) {
    const bool right = answers[id].value == "the inventory of " + keys[id];
    wrong += !right, others += !right && answers[id].found();
  }
  std::cout << "[" << wrong << "," << others << "]";
}
"""
with Cluster(memory="256MiB") as cluster:
    kept = cluster.build(SOURCE.replace("KEYS", "std::vector<std::string>(keys.begin(), keys.end())"))
    try:
        wrong, others = cluster.output(kept if CONTROL else cluster.build(SOURCE.replace("KEYS", "keys")))
    except subprocess.CalledProcessError:
        verdict(True, "it does not compile")
verdict(not wrong, f"{wrong} of 50 answers are wrong, and {others} of those are another player's value")
