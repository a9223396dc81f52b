// Redis's rules for numbers, option names and key patterns.
#pragma once

#include <optional>
#include <string>

#include "base/glob.h"

namespace tessera {

constexpr char to_lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; }

// Whether `word` is `lower_case`, in any case.
bool is(Bytes word, Bytes lower_case);

// The start of a client's word, short enough for an error message.
std::string excerpt(Bytes word);

// Only the form that an integer prints as: no plus sign, spaces or leading zeros.
std::optional<int64_t> parse_integer(Bytes text);

// Infinities are numbers here, and NaN is not.
std::optional<long double> parse_float(Bytes text);
std::optional<double> parse_double(Bytes text);
// The fewest digits that give the same number back, laid out as in Redis 7.2.
std::string format_double(double value);
// Up to 17 decimals, and never an exponent.
std::string format_float(long double value);

// What every match of a pattern starts with.
Bytes glob_prefix(Bytes pattern);

}  // namespace tessera
