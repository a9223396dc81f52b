#include "bench/system.h"

#include <cerrno>
#include <csignal>
#include <ctime>

namespace tessera::bench {
namespace {

volatile std::sig_atomic_t caught_signal = 0;

}  // namespace

double unix_seconds(Nanos time) {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch().count() + (time - now()));
}

void unwind_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int number) { caught_signal = number; };
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) sigaction(number, &action, nullptr);
}

void sleep_until(Nanos time) {
  const timespec until{.tv_sec = time / kSecond, .tv_nsec = time % kSecond};
  while (caught_signal == 0 && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr) == EINTR) {
  }
  if (caught_signal != 0) throw Failure("interrupted", 128 + caught_signal);
}

}  // namespace tessera::bench
