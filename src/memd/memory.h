// The memory of the process: mapping it, and taking it ahead of time.
#pragma once

#include "base/bytes.h"

namespace tessera::memd {

// Zeros, whose pages are taken as they are first written.
class Mapping {
 public:
  // Throws std::system_error.
  explicit Mapping(uint64_t size);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  // They start at the boundary of a huge page.
  MutableBytes bytes() const { return bytes_; }

 private:
  MutableBytes mapped_;
  MutableBytes bytes_;
};

// Readies a mapping to be a server's region. With `prefault_threads` above zero, it takes every page now.
void prepare_region(MutableBytes region, uint32_t prefault_threads);

// What a server needs beside its region: its program, page tables, buffers and sockets. With 1,800 encrypted
// clients the process has 31 MiB, and a cgroup also counts its code and what the kernel keeps for its
// sockets.
constexpr uint64_t overhead_of(uint64_t region_bytes) { return (64 * kMiB) + (region_bytes / 256); }

}  // namespace tessera::memd
