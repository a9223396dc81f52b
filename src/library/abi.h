// Converts between the structures of the header that a program was compiled with, and the library's own.
// Fields are only ever added at the end, and a zero in a new field always means the earlier behaviour.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <vector>

#include "tessera/tessera.h"

namespace tessera::library {

// The caller's `size` bytes, followed by zeros.
template <class T>
T widen(const void* given, size_t size) {
  T wide{};
  if (size > 0) std::memcpy(&wide, given, std::min(size, sizeof wide));
  return wide;
}

// Copies results into an array of the caller's layout. It packs their entries where they lie.
void narrow(std::span<const tessera_result> results, void* into, const tessera_poll_options& sizes);

// Whether results of those sizes can be returned. A program needs a library no older than its header.
bool knows_sizes(const tessera_poll_options& sizes);

// Calls `poll(std::span<tessera_result>)`, and leaves its results in the caller's array.
template <class Poll>
size_t fill_results(tessera_result* results, size_t capacity, const tessera_poll_options& sizes, Poll poll) {
  if (sizes.result_size == sizeof(tessera_result) && sizes.entry_size == sizeof(tessera_entry))
    return poll({results, capacity});
  if (!knows_sizes(sizes)) return 0;
  // The library's results are wider, so fewer of them fit. Narrowing them in order overwrites none too soon.
  const size_t fitting = capacity * sizes.result_size / sizeof(tessera_result);
  std::array<tessera_result, 64> few;
  const std::span wide = fitting >= few.size() ? std::span(results, fitting)
                                               : std::span(few.data(), std::min(capacity, few.size()));
  const size_t count = poll(wide);
  narrow(wide.first(count), results, sizes);
  return count;
}

}  // namespace tessera::library
