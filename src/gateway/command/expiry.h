// The four ways in which commands give an expiry.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tessera::gateway {

enum class TimeForm : uint8_t { kSeconds, kMilliseconds, kUnixSeconds, kUnixMilliseconds };

constexpr bool relative(TimeForm form) {
  return form == TimeForm::kSeconds || form == TimeForm::kMilliseconds;
}

// For EX, PX, EXAT and PXAT.
std::optional<TimeForm> time_form(Bytes option);

// Unix milliseconds. Throws a Refusal that names `command` unless `word` is positive and the result fits.
int64_t positive_expiry(Bytes word, TimeForm form, int64_t now_ms, Bytes command);

}  // namespace tessera::gateway
