// Two spellings of one rack would count as two racks, and so would share stripes.
#pragma once

#include <span>

#include "format/spec.h"

namespace tessera {

// Describes a rack that is new in `after`, and whose name differs from another's only by case. A cluster that
// has such a pair already can still be edited, or it could never be rid of it.
std::optional<std::string> find_clash_of_racks(std::span<const ServerSpec> before,
                                               std::span<const ServerSpec> after);

}  // namespace tessera
