// Recycles small blocks (coroutine frames, records) on the calling thread, most recently freed first, so
// that a batch of operations runs in memory that is already cached.
#pragma once

#include <cstddef>

namespace tessera::pool {

void* allocate(size_t bytes);
void release(void* block, size_t bytes);

}  // namespace tessera::pool
