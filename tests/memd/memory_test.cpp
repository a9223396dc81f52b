#include "memd/memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace tessera::memd {
namespace {

TEST(Region, IsPrefaultedToItsLastPageByAnyNumberOfThreads) {
  for (const uint32_t threads : {1U, 3U, 16U}) {
    const Mapping mapping(9 * kMiB);
    prepare_region(mapping.bytes(), threads);
    std::vector<unsigned char> present(9 * kMiB / ::getpagesize());
    ASSERT_EQ(::mincore(mapping.bytes().data(), 9 * kMiB, present.data()), 0);
    EXPECT_EQ(std::ranges::count(present, 0), 0) << threads;
  }
}

}  // namespace
}  // namespace tessera::memd
