// Flips bits in the memory of a running server.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>

namespace tessera::faults {

// The pages of tables count with those of indexes.
enum class Pages : uint8_t { kOfBlocks, kOfIndexes };

// Flips one bit of a word in use, in every `stride`-th such page. Returns how many. The server must have
// 512 MiB. Unless it is a descendant of this process, a kernel with Yama lets only root do this.
size_t damage(pid_t server, Pages kind, size_t stride);

}  // namespace tessera::faults
