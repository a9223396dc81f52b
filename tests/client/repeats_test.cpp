#include "client/repeats.h"

#include <gtest/gtest.h>

#include "tessera/request.hpp"

namespace tessera {
namespace {

// Keys keep digests, so a release that changed one would take a repeat for another write.
TEST(Digests, NeverChange) {
  EXPECT_EQ(digest_of(Request::increment("gold", -60)), 1933110039U);
  EXPECT_EQ(digest_of(Request::put("bag", "sword").expire_at(1000)), 339531352U);
  EXPECT_EQ(digest_of(Request::update("bag", nullptr, nullptr)), 659772693U);
}

TEST(Digests, CountOnlyWhatIsWritten) {
  const uint32_t put = digest_of(Request::put("bag", "sword"));
  EXPECT_EQ(put, digest_of(Request::put("bag", "sword").if_absent().never_expire()));
  const std::vector steps{Request::get("price"), Request::put("bag", "sword")};
  EXPECT_EQ(put, digest_of(Request::transaction(steps)));
  EXPECT_NE(put, digest_of(Request::put("bag", "sword").keep_expiry()));
}

}  // namespace
}  // namespace tessera
