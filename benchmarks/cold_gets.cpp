// Times lone gets of keys that a new client has never seen, as that client ages.
//
//   cold_gets KEYS INDEX_COPY_BYTES [PAUSE_US]
//
// It reads 100,000 of the KEYS that `tessera bench` has loaded into the cluster of $TESSERA_CONFIG.
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <numeric>
#include <tessera/tessera.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

// A prime. Keys that were loaded together share a segment, which would flatter a client that took them in
// turn.
constexpr uint64_t kStride = 2'654'435'761;

double time_get(tessera::Client& client, uint32_t number) {
  std::array<char, 25> key{};
  std::snprintf(key.data(), key.size(), "bench:%018x", number);
  const auto start = std::chrono::steady_clock::now();
  const tessera::Answer answer = client.get(key.data());
  if (!answer.found()) {
    std::fprintf(stderr, "%s: %s\n", key.data(), answer.message.c_str());
    std::exit(1);
  }
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start) / 1us;
}

void print_row(tessera::Client& client, uint64_t keys, uint32_t first, uint32_t end,
               std::chrono::microseconds pause) {
  const tessera_stats before = client.stats();
  const std::clock_t cpu_start = std::clock();
  std::vector<double> times;
  for (uint32_t number = first; number < end; ++number) {
    times.push_back(time_get(client, static_cast<uint32_t>(number * kStride % keys)));
    std::this_thread::sleep_for(pause);
  }
  const double gets = end - first;
  const double cpu_us = static_cast<double>(std::clock() - cpu_start) * 1e6 / CLOCKS_PER_SEC;
  const tessera_stats after = client.stats();
  const auto each = [&](uint64_t tessera_stats::* total) {
    return static_cast<double>(after.*total - before.*total) / gets;
  };
  std::ranges::sort(times);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::printf("%6u to %6u %12.3f %10.1f %8.1f %7.1f %9.2f %7.0f %8.1f\n", first + 1, end,
              each(&tessera_stats::round_trips), times[times.size() / 2],
              std::reduce(times.begin(), times.end()) / gets, cpu_us / gets, each(&tessera_stats::messages),
              each(&tessera_stats::bytes_received), static_cast<double>(usage.ru_maxrss) / 1000);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3 || std::strtoull(argv[1], nullptr, 10) < 100'000) {
    std::fprintf(stderr,
                 "usage: cold_gets KEYS INDEX_COPY_BYTES [PAUSE_US]\n"
                 "KEYS is at least 100000. INDEX_COPY_BYTES is 0 for the default, and -1 for none.\n");
    return 2;
  }
  tessera::Client client({.index_copy_bytes = std::strtoll(argv[2], nullptr, 10)});
  const std::chrono::microseconds pause(argc > 3 ? std::strtoll(argv[3], nullptr, 10) : 0);
  std::printf("            gets  round trips  median us  mean us  CPU us  messages   bytes  peak MB\n");
  uint32_t first = 0;
  for (const uint32_t end : {1'000, 10'000, 50'000, 100'000})
    print_row(client, std::strtoull(argv[1], nullptr, 10), std::exchange(first, end), end, pause);
}
