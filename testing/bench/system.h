// Clocks, interruption and errors, as every benchmark needs them.
#pragma once

#include <chrono>
#include <cstdint>
#include <stdexcept>
#include <string>

namespace tessera::bench {

// On the monotonic clock, which all processes of a machine share.
using Nanos = int64_t;
constexpr Nanos kMicrosecond = 1'000;
constexpr Nanos kMillisecond = 1'000'000;
constexpr Nanos kSecond = 1'000'000'000;

inline Nanos now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
constexpr double to_seconds(Nanos span) { return static_cast<double>(span) / kSecond; }
constexpr Nanos from_seconds(double seconds) { return static_cast<Nanos>(seconds * kSecond); }
double unix_seconds(Nanos time);

enum ExitCode : uint8_t { kExitWrong = 1, kExitUsage = 2, kExitUnavailable = 3 };

// Ends the command with this message and exit code.
class Failure : public std::runtime_error {
 public:
  explicit Failure(const std::string& message, int exit_code = kExitUnavailable)
      : std::runtime_error(message), exit_code_(exit_code) {}
  int exit_code() const { return exit_code_; }

 private:
  int exit_code_;
};

// From now on, Ctrl-C and its like make the next sleep throw, so that destructors end what was started.
void unwind_on_signals();
void sleep_until(Nanos time);
inline void sleep_for(Nanos span) { sleep_until(now() + span); }

// Throws if `condition` is still false after `patience`.
void wait_for(const std::string& what, Nanos patience, auto condition) {
  const Nanos deadline = now() + patience;
  while (!condition()) {
    if (now() > deadline) throw Failure("gave up waiting for " + what);
    sleep_for(50 * kMillisecond);
  }
}

}  // namespace tessera::bench
