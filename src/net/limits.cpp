#include "net/limits.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/bytes.h"

namespace tessera::net {
namespace {

using Path = std::filesystem::path;

// `read` is given the folder of each group, and gives its limit, or UINT64_MAX.
std::optional<uint64_t> lowest_limit(const Path& root, const std::string& controller, auto read) {
  std::optional<uint64_t> lowest;
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is "number:controllers:path". Cgroups 2 have one line, with no controllers.
  for (std::string number, controllers, name; std::getline(groups, number, ':') &&
                                              std::getline(groups, controllers, ':') &&
                                              std::getline(groups, name);) {
    if (!controllers.empty() && ("," + controllers + ",").find("," + controller + ",") == std::string::npos)
      continue;
    const Path mount = root / "sys/fs/cgroup" / controllers;
    // A container may see only the end of its path, mounted as the top. The walk reaches that too.
    for (Path group = name;; group = group.parent_path()) {
      if (const uint64_t limit = read(mount / group.relative_path()); limit != UINT64_MAX)
        lowest = std::min(limit, lowest.value_or(limit));
      if (!group.has_relative_path()) break;
    }
  }
  return lowest;
}

uint64_t memory_of(const Path& group) {
  uint64_t lowest = UINT64_MAX;
  // Above memory.high the kernel stalls a process until pages are freed, and a server frees none.
  for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t limit = 0; std::ifstream(group / file) >> limit) lowest = std::min(limit, lowest);
  }
  return lowest;
}

// With no limit, cgroups 2 say "max" and cgroups 1 say -1.
uint64_t cores_of(const Path& group) {
  int64_t quota = 0;
  int64_t period = 0;
  const bool is_read = std::ifstream(group / "cpu.max") >> quota >> period ||
                       (std::ifstream(group / "cpu.cfs_quota_us") >> quota &&
                        std::ifstream(group / "cpu.cfs_period_us") >> period);
  return is_read && quota > 0 && period > 0 ? divide_up(quota, period) : UINT64_MAX;
}

}  // namespace

std::optional<uint64_t> cgroup_memory_limit(const Path& root) {
  return lowest_limit(root, "memory", memory_of);
}

std::optional<uint64_t> cgroup_core_limit(const Path& root) { return lowest_limit(root, "cpu", cores_of); }

uint32_t usable_cores() {
  cpu_set_t set;
  const uint64_t allowed =
      ::sched_getaffinity(0, sizeof set, &set) == 0 ? CPU_COUNT(&set) : std::thread::hardware_concurrency();
  return std::max<uint64_t>(std::min(allowed, cgroup_core_limit().value_or(allowed)), 1);
}

uint64_t usable_memory_bytes() {
  const auto installed = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::min(installed, cgroup_memory_limit().value_or(installed));
}

}  // namespace tessera::net
