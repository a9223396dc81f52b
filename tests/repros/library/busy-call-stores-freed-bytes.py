#!/usr/bin/env python3
# Marks: test
"""A blocking C++ write stores the bytes that it was given, also when they are those of the last poll's
results and the call meets BUSY.

Promise: C10, L10, L16. A poll's results "last until the next poll or blocking call", and blocking calls
retry BUSY themselves. Trigger: a game polls for inventories, and then saves a copy of each with one
call_all whose values are view_of(result.value). No server fails. The control copies the values first.
Cause: include/tessera/tessera.hpp:452 polls when a submit is refused as BUSY, which frees those results
(src/client/client.cpp:91), and then submits that request and all later ones from the freed bytes. They
are recycled at once, so other keys' bytes are stored.
"""


from lib.harness import CONTROL, Cluster, verdict

GAME = r"""
#include <cstdio>
#include <tessera/tessera.hpp>
#include <thread>
using namespace std::chrono;
using tessera::Request;

constexpr int kPlayers = 200;
std::string inventory(int player) {
  std::string text;
  while (text.size() < 60000) text += "item of player " + std::to_string(player) + ";";
  return text;
}

int main(int argc, char**) {
  const bool copies = argc > 1;
  tessera::Client writer;
  for (int player = 0; player < kPlayers; ++player) {
    if (writer.put("player:" + std::to_string(player), inventory(player)).status) return 2;
  }
  tessera::ClientOptions options;
  options.io_thread = true;
  tessera::Client client(options);
  for (int player = 0; player < kPlayers; ++player) {
    if (client.submit(Request::get("player:" + std::to_string(player)).tag(player))) return 2;
  }
  std::this_thread::sleep_for(1s);

  std::vector<std::string> keys(kPlayers), values(kPlayers);
  std::vector<Request> saves;
  for (const tessera_result& result : client.poll()) {
    std::string_view value = tessera::view_of(result.value);
    if (result.status || value != inventory(result.tag)) return 2;
    if (copies) value = values[result.tag] = value;
    saves.push_back(Request::put(keys[result.tag] = "saved:" + std::to_string(result.tag), value));
  }
  for (const tessera::Answer& answer : client.call_all(saves)) {
    if (answer.status) return 2;
  }

  int wrong = 0;
  for (int player = 0; player < kPlayers; ++player) {
    if (keys[player].empty()) continue;
    const std::string value = writer.get(keys[player]).value;
    if (value != inventory(player) && !wrong++)
      std::fprintf(stderr, "%s holds \"...%s...\"\n", keys[player].c_str(), value.substr(3000, 60).c_str());
  }
  std::printf("[%d, %zu]\n", wrong, saves.size());
}
"""

with Cluster(memory="256MiB") as cluster:
    wrong, saves = cluster.output(cluster.build(GAME), *["copy"] * CONTROL)
verdict(not wrong, f"{wrong} of {saves} puts that were applied stored other bytes than they were given")
