// The arithmetic that strings and the fields of hashes share.
#pragma once

#include <cmath>

#include "gateway/command/refusal.h"
#include "gateway/resp/text.h"

namespace tessera::gateway {

inline int64_t integer_sum(int64_t current, int64_t delta) {
  int64_t sum = 0;
  if (__builtin_add_overflow(current, delta, &sum))
    throw Refusal("ERR increment or decrement would overflow");
  return sum;
}

inline long double float_argument(Bytes word) {
  const std::optional<long double> value = parse_float(word);
  if (!value) throw Refusal("ERR value is not a valid float");
  return *value;
}

inline std::string float_sum(long double current, long double delta) {
  const long double sum = current + delta;
  if (!std::isfinite(sum)) throw Refusal("ERR increment would produce NaN or Infinity");
  return format_float(sum);
}

}  // namespace tessera::gateway
