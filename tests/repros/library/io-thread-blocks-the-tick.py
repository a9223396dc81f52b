#!/usr/bin/env python3
"""With an I/O thread, submit and a poll that does not wait return within 20 ms, while that thread runs
update functions of 1 ms each.
"""


from lib.harness import CONTROL, Cluster, verdict

LOOP = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;

microseconds work;

tessera_action buy(void*, tessera_item* item) {  // Stands for parsing and writing an inventory.
  for (const auto end = steady_clock::now() + work; steady_clock::now() < end;) {
  }
  item->value = tessera::c_bytes("sword");
  return TESSERA_WRITE;
}

int main(int, char** argv) {
  work = microseconds(std::stoi(argv[1]));
  tessera::Client client({.io_thread = true});
  std::vector<double> bursts;  // The longest call in each.
  for (int burst = 0; burst < 9; ++burst) {
    double longest = 0;
    const auto timed = [&](auto call) {
      const auto start = steady_clock::now();
      const auto result = call();
      longest = std::max(longest, duration<double, std::milli>(steady_clock::now() - start).count());
      return result;
    };
    int waiting = 0;
    for (int player = 0; player < 200; ++player) {
      const std::string key = "player:" + std::to_string(player);
      waiting +=
          timed([&] { return client.submit(tessera::Request::update(key, buy, nullptr)); }) == TESSERA_OK;
    }
    if (waiting == 0) return 2;
    for (; waiting > 0; std::this_thread::sleep_for(1ms))
      waiting -= timed([&] { return client.poll().size(); });
    bursts.push_back(longest);
  }
  std::sort(bursts.begin(), bursts.end());
  std::printf("[%.1f, %.1f]\n", bursts[bursts.size() / 2], bursts.back());
}
"""

with Cluster(memory="512MiB") as cluster:
    median, longest = cluster.output(cluster.build(LOOP), 0 if CONTROL else 1000)
verdict(
    median <= 20,
    f"one call took {median} ms in the median burst of 200 updates (goal 20), and {longest} ms in the worst",
)
