#include "net/limits.h"

#include <gtest/gtest.h>

#include "support/process.h"

namespace tessera::net {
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

TEST_F(CgroupLimit, OnTimeCountsAsWholeCores) {
  write("proc/self/cgroup", "0::/pod/gateway\n");
  write("sys/fs/cgroup/pod/gateway/cpu.max", "max 100000\n");
  EXPECT_EQ(cgroup_core_limit(root.path()), std::nullopt);
  write("sys/fs/cgroup/pod/cpu.max", "250000 100000\n");
  EXPECT_EQ(cgroup_core_limit(root.path()), 3);

  write("proc/self/cgroup", "5:cpu,cpuacct:/docker/abc\n3:cpuset:/other\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(cgroup_core_limit(root.path()), std::nullopt);
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(cgroup_core_limit(root.path()), 1);
}

}  // namespace
}  // namespace tessera::net
