// Redis's patterns.
#pragma once

#include "base/bytes.h"

namespace tessera {

// `*`, `?`, `[a-c]`, `[^a]` and `\` on bytes. Takes time in proportion to the product of the sizes at worst.
bool glob_matches(Bytes pattern, Bytes text);

}  // namespace tessera
