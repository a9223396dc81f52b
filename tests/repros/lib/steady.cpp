// A game server that puts 1,000-byte values to 20,000 keys of its own, PER_SECOND a second, until its
// standard input closes. Prints "ready" once its puts work, and then one JSON object.
//
//   steady PER_SECOND
#include <poll.h>

#include <cstdio>
#include <map>
#include <tessera/tessera.hpp>

using namespace std::chrono;

int main(int, char** argv) {
  const double rate = std::stod(argv[1]);
  tessera::Client client;
  const std::string value(1000, 'x');
  const auto began = steady_clock::now();
  std::map<uint64_t, steady_clock::time_point> waiting;
  uint64_t tried = 0, applied = 0, refused = 0, failed = 0;
  double longest = 0;
  std::string failure;
  bool ending = false;
  while (!ending || !waiting.empty()) {
    pollfd input{0, POLLIN};
    ending = ending || poll(&input, 1, 0) > 0;
    for (; !ending && tried < duration<double>(steady_clock::now() - began).count() * rate; ++tried) {
      const std::string key = "match:" + std::to_string(tried % 20000);
      if (client.submit(tessera::Request::put(key, value).tag(tried)) == TESSERA_OK)
        waiting[tried] = steady_clock::now();
      else
        ++refused;
    }
    for (const tessera_result& result : client.poll(2ms)) {
      longest = std::max(
          longest, duration<double>(steady_clock::now() - waiting.extract(result.tag).mapped()).count());
      if (result.status == TESSERA_LOST)
        continue;  // A new key can share its fingerprint with one that is unreadable.
      if (result.status != TESSERA_OK)
        ++failed, failure = result.message;
      else if (++applied == 1)
        std::puts("ready"), std::fflush(stdout);
    }
  }
  std::printf(
      "{\"applied\": %lu, \"busy\": %lu, \"failed\": %lu, \"longest_s\": %.2f, \"failure\": \"%s\"}\n",
      applied, refused, failed, longest, failure.c_str());
}
