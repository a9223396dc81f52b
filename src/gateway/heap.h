// malloc keeps what each thread has freed, so the process could grow to the sum of its threads' peaks.
#pragma once

#include <cstdint>

namespace tessera::gateway {

// Bounds the free memory that malloc keeps out of trim_heap()'s reach. It applies to the whole process.
void configure_heap();
// Gives free memory back to the system, if the process has more than this.
void trim_heap(uint64_t resident_bytes);

}  // namespace tessera::gateway
