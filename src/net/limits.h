// What this process may use of its machine. A container or a service may be allowed less than that has.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace tessera::net {

// These give the lowest limit of this process's cgroup and of those above it, under cgroups 1 or 2. `root`
// stands for "/".
std::optional<uint64_t> cgroup_memory_limit(const std::filesystem::path& root = "/");
std::optional<uint64_t> cgroup_core_limit(const std::filesystem::path& root = "/");  // Rounded up.

// Those that it may run on, and no more than its quota of time keeps busy.
uint32_t usable_cores();
uint64_t usable_memory_bytes();

}  // namespace tessera::net
