#include "gateway/resp/text.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

namespace tessera::gateway {
namespace {

constexpr size_t kMaxFloatBytes = 5 * kKiB;  // The largest long double has 4,933 digits.

unsigned char take(Bytes& pattern) {
  const char first = pattern[0];
  pattern.remove_prefix(1);
  return first;
}

// Takes a set whose `[` is gone. One that is never closed ends with the pattern.
bool take_set(Bytes& pattern, unsigned char byte) {
  const bool negated = pattern.starts_with('^');
  if (negated) take(pattern);
  bool found = false;
  while (!pattern.empty()) {
    const unsigned char first = take(pattern);
    if (first == ']') break;
    if (first == '\\' && !pattern.empty()) {
      found |= take(pattern) == byte;
    } else if (pattern.size() >= 2 && pattern[0] == '-') {
      take(pattern);
      const unsigned char last = take(pattern);
      found |= std::min(first, last) <= byte && byte <= std::max(first, last);
    } else {
      found |= first == byte;
    }
  }
  return found != negated;
}

// Takes the part of the pattern that stands for one byte.
bool take_match(Bytes& pattern, unsigned char byte) {
  const unsigned char first = take(pattern);
  if (first == '?') return true;
  if (first == '[') return take_set(pattern, byte);
  return (first == '\\' && !pattern.empty() ? take(pattern) : first) == byte;
}

}  // namespace

bool is(Bytes word, Bytes lower_case) { return std::ranges::equal(word, lower_case, {}, to_lower); }

std::string excerpt(Bytes word) { return std::string(word.substr(0, 64)); }

std::optional<int64_t> parse_integer(Bytes text) {
  if (text.starts_with("-0") || (text.starts_with('0') && text.size() > 1)) return std::nullopt;
  int64_t value = 0;
  const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || stop != text.data() + text.size()) return std::nullopt;
  return value;
}

std::optional<long double> parse_float(Bytes text) {
  if (text.empty() || text.size() > kMaxFloatBytes ||
      std::isspace(static_cast<unsigned char>(text[0])) != 0) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* stop = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &stop);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (out_of_range || std::isnan(value) || stop != terminated.data() + terminated.size()) return std::nullopt;
  return value;
}

std::string format_float(long double value) {
  // Not fmt, whose version 9 prints 1e-20 with 20 decimals when asked for 17.
  std::array<char, kMaxFloatBytes> digits;
  std::string text(digits.begin(),
                   std::to_chars(digits.begin(), digits.end(), value, std::chars_format::fixed, 17).ptr);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text == "-0" ? "0" : text;
}

bool glob_matches(Bytes pattern, Bytes text) {
  // Only the latest star ever needs to take more, which is what keeps this from going exponential.
  std::optional<Bytes> after_star;
  Bytes star_text;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      take(pattern);
      after_star = pattern;
      star_text = text;
    } else if (!pattern.empty() && take_match(pattern, text[0])) {
      text.remove_prefix(1);
    } else if (after_star) {
      star_text.remove_prefix(1);
      pattern = *after_star;
      text = star_text;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == Bytes::npos;
}

Bytes glob_prefix(Bytes pattern) { return pattern.substr(0, pattern.find_first_of("*?[\\")); }

}  // namespace tessera::gateway
