// Has many clients raise one counter on every tick, on the cluster of $TESSERA_CONFIG, and checks the sum.
// Each client polls once a tick, at a phase of its own. Kill a server meanwhile to see a failover.
//
//   counter_load [CLIENTS [TICK_MS [SECONDS [THREADS]]]]
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <mutex>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr const char* kName = "speed:counter";

struct Totals {
  std::mutex mutex;
  std::vector<double> waits_ms;
  int64_t counted = 0;
  int64_t unknown = 0;
  int64_t refused = 0;
};

void require(const tessera::Answer& answer) {
  if (answer.status == TESSERA_OK) return;
  std::fprintf(stderr, "failed: %s\n", answer.message.c_str());
  std::_Exit(1);
}

uint64_t now_ns() { return steady_clock::now().time_since_epoch() / 1ns; }

void take_results(tessera::Client& client, Totals& totals) {
  const tessera::Results results = client.poll();
  const std::scoped_lock lock(totals.mutex);
  for (const tessera_result& result : results) {
    totals.waits_ms.push_back(static_cast<double>(now_ns() - result.tag) / 1e6);
    ++(result.status == TESSERA_OK        ? totals.counted
       : result.status == TESSERA_UNKNOWN ? totals.unknown
                                          : totals.refused);
  }
}

void play(int count, std::chrono::nanoseconds tick, std::chrono::seconds length, std::latch& opened,
          Totals& totals) {
  std::vector<tessera::Client> clients(count);
  opened.arrive_and_wait();
  auto due = steady_clock::now();
  const auto end = due + length;
  for (bool busy = true; std::exchange(busy, false);) {
    for (tessera::Client& client : clients) {
      std::this_thread::sleep_until(due += tick / count);
      if (due < end && client.submit(tessera::Request::add_to_counter(kName).tag(due.time_since_epoch() /
                                                                                 1ns)) != TESSERA_OK) {
        const std::scoped_lock lock(totals.mutex);
        ++totals.refused;
      }
      take_results(client, totals);
      busy = busy || due < end || client.stats().in_flight > 0;
    }
  }
  // This completes the additions that ended as unknown.
  for (tessera::Client& client : clients) {
    if (client.stats().unknown > 0) require(client.add_to_counter(kName, 0));
  }
}

}  // namespace

int main(int argc, char** argv) {
  const auto argument = [&](int index, int usual) {
    return index < argc ? std::max(std::atoi(argv[index]), 1) : usual;
  };
  const int clients = argument(1, 1800);
  const int threads = std::min(argument(4, 30), clients);
  tessera::Client reader;
  require(reader.erase_counter(kName));
  Totals totals;
  {
    std::latch opened(threads);
    std::vector<std::jthread> players(threads);
    for (int i = 0; i < threads; ++i)
      players[i] = std::jthread(play, (clients + i) / threads, argument(2, 50) * 1ms, argument(3, 20) * 1s,
                                std::ref(opened), std::ref(totals));
  }
  const tessera::Answer sum = reader.get_counter(kName);
  require(sum);
  std::ranges::sort(totals.waits_ms);
  const auto wait = [&](double share) {
    return totals.waits_ms.at(static_cast<size_t>(share * static_cast<double>(totals.waits_ms.size() - 1)));
  };
  std::printf(
      "%ld counted, %ld unknown, %ld refused; the counter is %ld; waits of %.0f ms (median), %.0f (p99), "
      "%.0f (longest); %.1f s of CPU\n",
      totals.counted, totals.unknown, totals.refused, sum.counter, wait(0.5), wait(0.99), wait(1),
      static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  return sum.counter == totals.counted + totals.unknown ? 0 : 1;
}
