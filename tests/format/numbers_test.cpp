#include "base/numbers.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

template <class A, class B>
concept Comparable = requires(A a, B b) { a == b; } || requires(A a, B b) { a < b; };
template <class A, class B>
concept Combinable = requires(A a, B b) { a + b; } || requires(A a, B b) { a - b; };

TEST(Numbers, OneKindCannotStandForAnother) {
  static_assert(!std::is_convertible_v<uint32_t, Epoch> && !std::is_convertible_v<ShardId, Epoch>);
  static_assert(!std::is_convertible_v<CopyOffset, RegionOffset>);
  static_assert(Comparable<Epoch, Epoch> && !Comparable<Epoch, RecordEpoch>);
  static_assert(Combinable<CopyOffset, uint64_t> && !Combinable<CopyOffset, RecordAddress>);
}

TEST(Numbers, AddingACountKeepsTheKindAndLosesNoBits) {
  static_assert(std::is_same_v<decltype(SlotVersion{1} + 1), SlotVersion>);
  static_assert(std::is_same_v<decltype(SlotVersion{2} - SlotVersion{1}), uint64_t>);
  EXPECT_EQ(SlotIndex{UINT32_MAX} + uint64_t{1}, uint64_t{1} << 32);
}

}  // namespace
}  // namespace tessera
