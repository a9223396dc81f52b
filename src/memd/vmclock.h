// The VMClock device of a virtual machine, through which its hypervisor reports restores from snapshots.
#pragma once

#include <atomic>
#include <string>

namespace tessera::memd {

constexpr const char* kUsualVmClock = "/dev/vmclock0";

// Returns the word that changes with each restore, but not with a live migration. It stays mapped for good.
// Throws std::runtime_error if the device is missing, or has no such word.
const std::atomic<uint64_t>& map_generation(const std::string& device);

// False only if the processor says that it has no hypervisor.
bool may_be_virtual();

}  // namespace tessera::memd
