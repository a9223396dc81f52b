// Makes 100,000 new keys a second and saves 2,000 old ones, until its input ends. It then prints the longest
// wait in seconds, the puts that took over 10 s, those that failed, the saves that were refused, and the
// longest time without a save.
#include <poll.h>

#include <cstdio>
#include <tessera/tessera.hpp>

int main() {  // NOLINT(bugprone-exception-escape)
  using namespace std::chrono_literals;
  tessera::Client client;
  const auto began = std::chrono::steady_clock::now();
  const auto now_ms = [&] { return static_cast<uint64_t>((std::chrono::steady_clock::now() - began) / 1ms); };
  uint64_t tried = 0;
  uint64_t flying = 0;
  uint64_t longest = 0;
  uint64_t late = 0;
  uint64_t failed = 0;
  uint64_t refused_saves = 0;
  uint64_t saved_at = 0;
  uint64_t gap = 0;
  for (bool ending = false; !ending || flying != 0;) {
    pollfd input{0, POLLIN, 0};
    for (ending = ending || poll(&input, 1, 0) > 0; !ending && tried < now_ms() / 10 * 1020; ++tried) {
      const uint64_t save = tried % 51 == 0 ? 1 : 0;
      const std::string key =
          save != 0 ? "old:" + std::to_string(tried / 51) : "new:" + std::to_string(tried);
      const auto put =
          tessera::Request::put(key, "sixteen bytes...").tag((now_ms() * 2) + save).timeout(120s);
      client.submit(put) == TESSERA_OK ? ++flying : refused_saves += save;
    }
    for (const tessera_result& result : client.poll(2ms)) {
      const uint64_t now = now_ms();
      const uint64_t wait = now - (result.tag / 2);
      --flying;
      longest = std::max(longest, wait);
      late += wait > 10'000 ? 1 : 0;
      failed += result.status != TESSERA_OK ? 1 : 0;
      if (result.tag % 2 == 0 || result.status != TESSERA_OK) continue;
      gap = std::max(gap, now - saved_at);
      saved_at = now;
    }
    if (flying == 0) poll(nullptr, 0, 1);
  }
  std::printf("[%.1f, %lu, %lu, %lu, %.1f]\n", static_cast<double>(longest) / 1e3, late, failed,
              refused_saves, static_cast<double>(gap) / 1e3);
}
