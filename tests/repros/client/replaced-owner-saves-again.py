#!/usr/bin/env python3
# Marks: test
"""An applied write never returns the version of a rival's later value, so a replaced owner's next
conditional save fails, also when saves carry request ids.
"""


from lib.harness import CONTROL, Cluster, verdict

OWNERS = r"""
#include <csignal>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

// As in examples/match_state.cpp, each save is conditional on the version of the last save that was applied.
int main(int, char** argv) {
  constexpr int kMatches = 9;
  const int home = std::stoi(argv[1]);  // 0 in the control.
  const auto key = [](int match) { return "match:" + std::to_string(match); };
  std::vector<tessera::Client> owners(kMatches);
  std::vector<std::optional<tessera::Answer>> saves(kMatches);
  tessera::Client rival;

  // Each owner submits one save, polls one to three times, and then stalls. It never repeats anything.
  for (int match = 0; match < kMatches; ++match) {
    const tessera::Answer first = owners[match].put(key(match), "old owner, tick 1");
    if (owners[match].submit(
            Request::put(key(match), "old owner, tick 2").if_version(first.version).request_id("tick-2")))
      return 2;
  }
  for (int round = 0; round < 3; ++round) {
    for (int match = 0; match < kMatches; ++match) {
      if (round > match % 3) continue;
      for (const tessera_result& result : owners[match].poll()) saves[match].emplace(result);
    }
    std::this_thread::sleep_for(10ms);
  }
  if (home) kill(home, SIGKILL);
  std::this_thread::sleep_for(500ms);

  int overwritten = 0;
  for (int match = 0; match < kMatches; ++match) {
    for (int tick = 0; tick < 4; ++tick) {
      if (rival
              .update(key(match), [](tessera::Item& item) { return item.value = "new owner", TESSERA_WRITE; })
              .status)
        return 2;
    }
    if (!saves[match]) saves[match].emplace(owners[match].poll(tessera::Client::kWhileInFlight)[0]);
    if (saves[match]->status == TESSERA_OK)
      (void)owners[match].put_if_version(key(match), "old owner, tick 3", saves[match]->version);
    overwritten += rival.get(key(match)).value != "new owner";
  }

  // The lock of docs/api.md. Its first holder repeats the request, as after "unknown", when the lock has run
  // out and passed on.
  const auto lock = Request::put("lock:7", "first").if_absent().expire_after(200ms).request_id("try-1");
  tessera::Answer held = owners[0].call(lock);
  std::this_thread::sleep_for(400ms);
  if (rival.call(Request::put("lock:7", "second").if_absent().expire_after(30s)).status) return 2;
  if (home) held = owners[0].call(lock);
  if (held.status == TESSERA_OK)
    (void)owners[0].call(Request::put("lock:7", "first").if_version(held.version).expire_after(30s));
  std::printf("[%d, %d, %d]\n", overwritten, kMatches, rival.get("lock:7").value != "second");
}
"""

with Cluster(memory="512MiB") as cluster:
    owners = cluster.build(OWNERS)
    overwritten, matches, stolen = cluster.output(
        owners, 0 if CONTROL else cluster.pids[cluster.node_at(cluster.home())]
    )
verdict(
    not overwritten and not stolen,
    (
        f"the old owner overwrote the new one in {overwritten} of {matches} matches, and"
        f" {'renewed' if stolen else 'could not renew'} another's lock"
    ),
)
