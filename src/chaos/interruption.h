// Ctrl-C as a flag, so that commands can clean up first.
#pragma once

#include <atomic>
#include <csignal>

namespace tessera::chaos {

inline std::atomic<bool> interrupted = false;

inline void catch_interruptions() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { interrupted = true; });
}

}  // namespace tessera::chaos
