#include "words/text.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

namespace tessera {
namespace {

constexpr size_t kMaxFloatBytes = 5 * kKiB;  // The largest long double has 4,933 digits.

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

namespace {

template <class Real>
std::optional<Real> parse_real(Bytes text, Real (*convert)(const char*, char**)) {
  if (text.empty() || text.size() > kMaxFloatBytes ||
      std::isspace(static_cast<unsigned char>(text[0])) != 0) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* stop = nullptr;
  errno = 0;
  const Real value = convert(terminated.c_str(), &stop);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (out_of_range || std::isnan(value) || stop != terminated.data() + terminated.size()) return std::nullopt;
  return value;
}

}  // namespace

std::optional<long double> parse_float(Bytes text) { return parse_real(text, std::strtold); }

std::optional<double> parse_double(Bytes text) {
  constexpr size_t kMostExactDigits = 15;
  if (const auto whole = text.size() <= kMostExactDigits ? parse_integer(text) : std::nullopt)
    return static_cast<double>(*whole);
  return parse_real(text, std::strtod);
}

std::string format_double(double value) {
  if (std::abs(value) < 0x1p62 && value != 0 && value == std::trunc(value))
    return std::to_string(static_cast<int64_t>(value));
  std::array<char, 32> buffer;
  const auto print = [&](std::chars_format format) {
    return Bytes(buffer.begin(), std::to_chars(buffer.begin(), buffer.end(), value, format).ptr);
  };
  if (value == 0 || std::isinf(value)) return std::string(print(std::chars_format::fixed));
  const Bytes scientific = print(std::chars_format::scientific);
  std::string mantissa(scientific.substr(0, scientific.find('e')));
  const int exponent = std::stoi(std::string(scientific.substr(mantissa.size() + 1)));
  const auto digits = std::ranges::count_if(mantissa, [](char c) { return c >= '0' && c <= '9'; });
  const auto zeros = exponent + 1 - digits;  // If it is negative, so many digits follow the point.
  if (zeros < 0 && (zeros > -7 || std::abs(exponent) < 4))
    return std::string(print(std::chars_format::fixed));
  if (zeros < 0 || zeros > 7) return mantissa + (exponent < 0 ? "e" : "e+") + std::to_string(exponent);
  std::erase(mantissa, '.');
  return mantissa.append(zeros, '0');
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

Bytes glob_prefix(Bytes pattern) { return pattern.substr(0, pattern.find_first_of("*?[\\")); }

}  // namespace tessera
