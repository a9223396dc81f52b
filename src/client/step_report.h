// How a transaction's result carries those of its steps. A tessera_result cannot grow, because programs hold
// arrays of them. So each step has an entry, as in a scan, and the result's value is an array of these.
#pragma once

#include <cstring>

#include "tessera/tessera.h"

namespace tessera {

struct StepReport {
  // TESSERA_OK, or TESSERA_ABSENT if a get, delete or expire found no value. When one step has stopped the
  // transaction, that step alone has the transaction's status. One that only reads may be invalid by itself.
  uint64_t status = TESSERA_OK;
  tessera_version version{};  // Of the value that it read or wrote.
  int64_t counter = 0;
};

inline size_t step_count(const tessera_result& result) {
  return result.value.size == result.entry_count * sizeof(StepReport) ? result.entry_count : 0;
}

// `index` must be below step_count().
inline tessera_result step_of(const tessera_result& result, size_t index) {
  StepReport report;
  std::memcpy(&report, result.value.data + (index * sizeof report), sizeof report);
  return {.tag = result.tag,
          .status = static_cast<uint32_t>(report.status),
          .value = result.entries[index].value,
          .version = report.version,
          .expires_at_ms = result.entries[index].expires_at_ms,
          .counter = report.counter,
          .message = report.status == result.status ? result.message
                     : report.status == TESSERA_INVALID
                         ? "the key holds another type, or the command's words are wrong"
                         : ""};
}

}  // namespace tessera
