#include "library/abi.h"

namespace tessera::library {
namespace {

// The sizes in version 0.1, which are the least that any program has.
constexpr uint32_t kFirstResultSize = sizeof(tessera_result);
constexpr uint32_t kFirstEntrySize = sizeof(tessera_entry);

}  // namespace

bool knows_sizes(const tessera_poll_options& sizes) {
  return sizes.result_size >= kFirstResultSize && sizes.result_size <= sizeof(tessera_result) &&
         sizes.entry_size >= kFirstEntrySize && sizes.entry_size <= sizeof(tessera_entry);
}

void narrow(std::span<const tessera_result> results, void* into, const tessera_poll_options& sizes) {
  for (size_t i = 0; i < results.size(); ++i) {
    const tessera_result result = results[i];
    // The library owns the entries, and has no more use for them.
    char* const entries = reinterpret_cast<char*>(const_cast<tessera_entry*>(result.entries));
    for (size_t entry = 0; entry < result.entry_count; ++entry)
      std::memmove(entries + (entry * sizes.entry_size), &result.entries[entry], sizes.entry_size);
    std::memcpy(static_cast<char*>(into) + (i * sizes.result_size), &result, sizes.result_size);
  }
}

}  // namespace tessera::library

// Programs that were compiled against version 0.1 call this symbol. The header now has an inline function of
// the same name.
extern "C" TESSERA_API size_t tessera_poll_0_1(tessera_client* client, tessera_result* results,
                                               size_t capacity, int64_t timeout_us) __asm__("tessera_poll");

size_t tessera_poll_0_1(tessera_client* client, tessera_result* results, size_t capacity,
                        int64_t timeout_us) {
  const tessera_poll_options options{.size = sizeof options,
                                     .result_size = tessera::library::kFirstResultSize,
                                     .entry_size = tessera::library::kFirstEntrySize,
                                     .wait_us = timeout_us};
  return tessera_poll_with(client, results, capacity, &options);
}
