// How much a line of a keeper's log matters.
#pragma once

#include <cstdint>

namespace tessera {

enum class Severity : uint8_t { kInfo, kWarning, kError };

}  // namespace tessera
