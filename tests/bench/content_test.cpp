#include "bench/content.h"

#include <gtest/gtest.h>

namespace tessera::bench {
namespace {

constexpr Stamp kStamp{0x123456789abcdef};

TEST(Content, NamesKeysInHexadecimal) {
  Content content("bench:", 24);
  EXPECT_EQ(content.key(0), "bench:000000000000000000");
  EXPECT_EQ(content.key(0x9af01b2c), "bench:00000000009af01b2c");
}

TEST(Content, DealsKeysToPlaces) {
  Content content("bench:", 24, 16, 100);
  EXPECT_EQ(content.key(0x9af01b2c), "bench:0009af01b2c{@0112}");
  EXPECT_EQ(content.key(0), "bench:00000000000{@0100}");
}

TEST(Content, NoticesAnyChangedBit) {
  Content content("bench:", 24);
  for (const uint32_t size : {8U, 9U, 15U, 16U, 17U, 1200U}) {
    std::string value(content.value(5, kStamp, size));
    ASSERT_EQ(value.size(), size);
    ASSERT_EQ(content.stamp_of(5, value), kStamp);
    for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
      value[bit / 8] ^= static_cast<char>(1 << (bit % 8));
      // The shortest values are all stamp, and the ledger refuses a stamp that it did not issue.
      EXPECT_NE(content.stamp_of(5, value), kStamp);
      EXPECT_TRUE(size < 16 || !content.stamp_of(5, value)) << size << " " << bit;
      value[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    }
  }
}

TEST(Content, RefusesValuesThatAreTornCutOrMisplaced) {
  Content content("bench:", 24);
  const std::string value(content.value(5, kStamp, 1200));
  const std::string other(content.value(5, Stamp{1}, 1200));
  EXPECT_FALSE(content.stamp_of(5, value.substr(0, 1184) + other.substr(1184)));
  EXPECT_FALSE(content.stamp_of(5, value.substr(0, 1199)));
  EXPECT_FALSE(content.stamp_of(5, ""));
  EXPECT_FALSE(content.stamp_of(6, value));
  EXPECT_FALSE(Content("other:", 24).stamp_of(5, value));
  EXPECT_EQ(Content("bench:", 24).stamp_of(5, value), kStamp);
}

}  // namespace
}  // namespace tessera::bench
