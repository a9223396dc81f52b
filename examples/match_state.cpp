// Match state that its owner saves each tick, and a second server that takes over when the owner stops.
//
//   example_match_state match:7 server-a 300     # OWNER must differ for each run
//
// Each save is one transaction with a renewal of the match's lease. So an owner that has been replaced saves
// nothing more, however long it was frozen.
#include <cstdlib>
#include <iostream>
#include <tessera/tessera.hpp>
#include <thread>

using namespace std::chrono_literals;
using tessera::Request;

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: example_match_state KEY OWNER LAST_TICK\n";
    return 2;
  }
  const std::string match = argv[1];
  const std::string lease = "lease:" + match;
  const std::int64_t last_tick = std::atoll(argv[3]);
  tessera::ClientOptions options;
  options.io_thread = true;  // Otherwise each round trip of a save would wait for the next tick.
  tessera::Client client(options);

  tessera::Answer held;
  while ((held = client.acquire_lease(lease, argv[2], 1s)).status == TESSERA_CONFLICT)
    std::this_thread::sleep_for(50ms);
  const tessera::Answer last = held.status == TESSERA_OK ? client.get(match) : held;
  if (!last.found() && !last.absent()) {
    std::cerr << "could not take over: " << last.message << '\n';
    return 3;
  }
  std::int64_t saved = std::atoll(last.value.c_str());
  std::cout << "took over at " << saved << '\n' << std::flush;

  for (std::int64_t tick = saved; saved < last_tick; std::this_thread::sleep_for(50ms)) {
    tick = std::min(tick + 1, last_tick);  // The game would run here.
    const std::string state = std::to_string(tick) + " " + argv[2];
    // A slow or failed save is followed by the newest state, and not by a queue of old ones.
    if (client.stats().in_flight == 0)
      (void)client.submit(
          Request::transaction({Request::renew_lease(lease, held.counter, 1s), Request::put(match, state)})
              .tag(static_cast<std::uint64_t>(tick)));
    for (const tessera_result& save : client.poll()) {
      if (save.status == TESSERA_CONFLICT) {
        std::cout << "replaced\n";
        return 1;
      }
      if (save.status == TESSERA_OK)
        std::cout << "saved " << (saved = static_cast<std::int64_t>(save.tag)) << '\n' << std::flush;
    }
  }
  (void)client.release_lease(lease, held.counter);
  std::cout << "finished\n";
}
