#include "format/pulse.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

TEST(Pulse, VouchesForLiveServersBesideALargeDeadRack) {
  const auto address = [](int server) { return "10.0.0." + std::to_string(server) + ":7100"; };
  Pulse pulse;
  for (int server = 0; server < 10; ++server) pulse.add_suspect(address(server));
  EXPECT_EQ(pulse.suspect_count, 10);
  for (int server = 0; server < 40; ++server) EXPECT_EQ(pulse.hears(address(server)), server >= 10) << server;
}

}  // namespace
}  // namespace tessera
