#include "memd/memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "support/process.h"

namespace tessera::memd {
namespace {

class CgroupLimit : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    support::write_file(root.path() / name, text);
  }

  support::TempDir root;
};

TEST_F(CgroupLimit, IsTheLowestOnTheWayToTheTop) {
  EXPECT_EQ(cgroup_memory_limit(root.path()), std::nullopt);
  write("proc/self/cgroup", "0::/system.slice/memd.service\n");
  write("sys/fs/cgroup/system.slice/memd.service/memory.max", "max\n");
  EXPECT_EQ(cgroup_memory_limit(root.path()), std::nullopt);
  write("sys/fs/cgroup/system.slice/memory.max", "3000\n");
  EXPECT_EQ(cgroup_memory_limit(root.path()), 3000);
  write("sys/fs/cgroup/system.slice/memd.service/memory.max", "2000\n");
  EXPECT_EQ(cgroup_memory_limit(root.path()), 2000);
  write("sys/fs/cgroup/system.slice/memory.high", "1000\n");
  EXPECT_EQ(cgroup_memory_limit(root.path()), 1000);
}

TEST_F(CgroupLimit, IsFoundInAContainerUnderCgroups1) {
  write("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/abc\n0::/\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "4096\n");
  EXPECT_EQ(cgroup_memory_limit(root.path()), 4096);
}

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
