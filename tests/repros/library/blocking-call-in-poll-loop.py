#!/usr/bin/env python3
# Marks: test
"""A C++ game that makes a blocking call while it walks a poll's results still gets each result once, with
its own key's value.

docs/api.md allows mixing the two, and says in the line before that results last "until the next poll or
blocking call". Nothing enforces that: the blocking call polls into the batch that the loop is reading
(tessera.hpp, poll_library). The control copies the batch first.
"""


from lib.harness import CONTROL, Cluster, verdict

PROGRAM = r"""
#include <cstdio>
#include <set>
#include <tessera/tessera.hpp>

std::string record(const char* kind, uint64_t n) {
  return kind + std::to_string(1000 + n) + std::string(200, '.');
}

int main(int, char** argv) {
  tessera::Client client;
  for (int n = 0; n < 100; ++n) (void)client.put("player:" + std::to_string(n), record("inventory ", n));
  std::set<uint64_t> answered;
  int wrong = 0;
  std::string example = "none";
  const auto on_login = [&](uint64_t player, uint32_t status, std::string_view inventory) {
    if (player >= 100) return;
    answered.insert(player);
    if (status == TESSERA_OK && inventory != record("inventory ", player)) {
      ++wrong;
      if (inventory.starts_with("inventory "))
        example = "player " + std::to_string(1000 + player) + " got " + std::string(inventory.substr(0, 14));
    }
    if (player % 10 == 0)
      (void)client.multi_get(
          std::vector<std::string>{"player:97", "player:98", "player:99"});  // Its friends.
  };
  for (int n = 0; n < 100; ++n)
    (void)client.submit(tessera::Request::get("player:" + std::to_string(n)).tag(n));
  while (client.stats().in_flight > 0) {
    const tessera::Results results = client.poll(std::chrono::milliseconds(100));
    if (argv[1][0] == '0') {
      for (const tessera_result& result : results)
        on_login(result.tag, result.status, tessera::view_of(result.value));
    } else {
      std::vector<std::pair<uint64_t, tessera::Answer>> copies;
      for (const tessera_result& result : results) copies.emplace_back(result.tag, tessera::Answer(result));
      for (const auto& [tag, answer] : copies) on_login(tag, answer.status, answer.value);
    }
  }
  std::printf("{\"wrong\": %d, \"missing\": %zu, \"example\": \"%s\"}\n", wrong, 100 - answered.size(),
              example.c_str());
}
"""

with Cluster(memory="256MiB") as cluster:
    results = [cluster.output(cluster.build(PROGRAM), int(CONTROL)) for _ in range(50)]
wrong, missing = (sum(result[name] for result in results) for name in ("wrong", "missing"))
example = next(
    (result["example"] for result in results if result["example"] != "none"), "none is another player's"
)
verdict(
    not wrong and not missing,
    f"of 5,000 gets, {wrong} were OK with other bytes ({example}), and {missing} were never seen",
)
