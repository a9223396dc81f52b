// What the two stores of an import have in common. Whatever fails throws a Failure.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backup/failure.h"

namespace tessera::importer {

using backup::Failure;
using Keys = std::vector<std::string>;

// What a key holds, in the form in which Tessera stores it.
struct Value {
  bool present = false;
  int64_t expires_at_ms = 0;
  std::string bytes;
  std::string obstacle;  // Why it cannot be moved, if so. It then counts as absent.

  friend bool operator==(const Value&, const Value&) = default;
};

inline size_t total_bytes(std::span<const Value> values) {
  size_t bytes = 0;
  for (const Value& value : values) bytes += value.bytes.size();
  return bytes;
}

// One walk through all keys, which meets each that is there throughout at least once. A call gives the next
// page, which may be empty, or nothing at the end.
using Walk = std::function<std::optional<Keys>()>;

}  // namespace tessera::importer
