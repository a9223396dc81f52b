#pragma once

#include "bench/histogram.h"

namespace tessera::bench {

struct Echo {
  uint32_t reply_bytes = 0;
  bool client_spins = false;
  bool server_spins = false;
  // A second server is asked at the same time, for a few bytes. So is the home, by a get whose record is not
  // there.
  bool with_home = false;
};

// Times round trips between processes that do nothing but send and receive: the floor that TCP sets.
Latency time_echo(const Echo& echo, Nanos span);

}  // namespace tessera::bench
