// The arguments of SCAN, HSCAN and SSCAN.
#pragma once

#include "gateway/command/command.h"

namespace tessera::gateway {

std::string pattern_argument(Bytes word);

struct ScanOptions {
  enum class Of : uint8_t { kKeys, kHash, kSet };

  // `args` start at the cursor. Throws a Refusal.
  ScanOptions(Of of, Args args);

  uint64_t cursor = 0;
  int64_t count = 1;
  std::string pattern = "*";
  std::string type;  // In lower case, or empty for any.
  bool with_values = true;
};

}  // namespace tessera::gateway
