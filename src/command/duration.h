// Lengths of time on the command line.
#pragma once

#include <CLI/Error.hpp>
#include <charconv>
#include <chrono>
#include <map>

namespace tessera::cli {

// Throws CLI::ValidationError.
inline std::chrono::milliseconds parse_duration(const std::string& word) {
  static const std::map<std::string_view, int64_t> kUnits = {
      {"ms", 1}, {"", 1000}, {"s", 1000}, {"m", 60'000}, {"h", 3'600'000}, {"d", 86'400'000}};
  constexpr int64_t kCenturyMs = int64_t{100} * 365 * 86'400'000;
  int64_t count = 0;
  const std::string_view unit(std::from_chars(word.data(), word.data() + word.size(), count).ptr,
                              word.data() + word.size());
  if (!kUnits.contains(unit) || count <= 0 || count > kCenturyMs / kUnits.at(unit)) {
    throw CLI::ValidationError("'" + word +
                               "' is not a time from 1ms to 100 years, such as 500ms, 30s, 10m or 7d");
  }
  return std::chrono::milliseconds(count * kUnits.at(unit));
}

}  // namespace tessera::cli
