#!/usr/bin/env python3
"""In a full cluster deletes keep working, whatever other writes it has accepted.

Promise C44: when full, puts get FULL, gets and deletes work, a server can still be lost, and puts
resume by themselves. Trigger: no fault. The cluster is full, and clients go on renewing the expiry of
their sessions, each time with a request id. To be quick, the script sends many renewals of a key at
once. The control sends them without ids. Cause: src/store/plan.cpp:129 exempts an expire from the
refusal, as if it could not grow a record. But each id adds 16 bytes, up to 64 KiB a key. These use up
the room that is kept for a lost server and for cleaning. Then no log can be folded, and a delete needs
room in the log.
"""


from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <atomic>
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

int main(int, char** argv) {
  constexpr int kSessions = 30'000, kRenewals = 1000, kDeletes = 100;
  const bool with_ids = argv[1][0] == '0';
  const auto session = [](int n) { return "session:" + std::to_string(n); };
  const auto item = [](int n) { return "item:" + std::to_string(n); };
  tessera::Client client;
  if (client.put("lone", "x").status) return 2;
  for (int n = 0; n < kSessions; ++n) {
    while (client.submit(Request::put(session(n), "x").expire_after(1h))) (void)client.poll(1ms);
  }
  const std::string value(100'000, 'v');
  for (int n = 0, refusals = 0; refusals < 50; ++n)
    refusals = client.put(item(n), value).status == TESSERA_FULL ? refusals + 1 : 0;

  std::atomic<int> next = 0;
  const auto end = steady_clock::now() + 40s;
  std::vector<std::thread> games;
  for (int game = 0; game < 4; ++game) {
    games.emplace_back([&] {
      tessera::Client own({.timeout = 500ms});
      for (int n, failures = 0; failures < 6 && steady_clock::now() < end && (n = next++) < 4 * kSessions;) {
        const std::string key = session(n % kSessions);
        int waiting = 0;
        for (int renewal = 0; renewal < kRenewals && waiting == renewal; ++renewal) {
          const std::string id = with_ids ? std::to_string(n * kRenewals + renewal) : "";
          waiting += own.submit(Request::change_expiry(key).expire_after(1h).request_id(id)) == TESSERA_OK;
        }
        tessera_status status = TESSERA_BUSY;
        while (waiting > 0) {
          for (const tessera_result& result : own.poll(tessera::Client::kWhileInFlight))
            status = tessera_status(result.status), --waiting;
        }
        failures = status == TESSERA_OK || status == TESSERA_FULL ? 0 : failures + 1;
      }
    });
  }
  for (std::thread& game : games) game.join();
  // A lone player goes on for a while.
  for (const auto last = steady_clock::now() + 6s; steady_clock::now() < last;) {
    (void)client.call(Request::change_expiry("lone").expire_after(1h).timeout(500ms));
  }

  // Nothing else is running now.
  std::this_thread::sleep_for(5s);
  std::vector<std::string> keys;
  std::vector<Request> deletes;
  for (int n = 0; n < kDeletes; ++n) keys.push_back(item(n));
  for (const std::string& key : keys) deletes.push_back(Request::erase(key));
  int failed = 0;
  for (const tessera::Answer& answer : tessera::Client().call_all(deletes)) {
    if (answer.status != TESSERA_OK && failed++ == 0)
      std::fprintf(stderr, "delete: %s\n", answer.message.c_str());
  }
  std::printf("[%d, %d]\n", failed, kDeletes);
}
"""

with Cluster(memory="128MiB", shards=1) as cluster:
    failed, deletes = cluster.output(cluster.build(GAME), int(CONTROL))
    status = cluster.status()
    print(*cluster.run("status").stdout.decode().splitlines()[:5], sep="\n")
verdict(
    not failed,
    (
        f"{failed} of {deletes} deletes failed, with the data at "
        f"{100 * status['live_bytes'] // max(status['usable_bytes'], 1)}% of what is usable"
    ),
)
