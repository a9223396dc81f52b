// How much of a test's verdict is left to its seeds, which any change to the code draws afresh.
#pragma once

#include "stories.h"

namespace tessera::sim {

std::vector<Story> stories();

}  // namespace tessera::sim
