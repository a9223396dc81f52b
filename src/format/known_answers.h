// The system's ISA-L and xxHash choose their code when a program runs, and a later release can take the place
// of the one that it was built with. One that computed other bytes would ruin data, or call sound data
// damaged.
#pragma once

#include <optional>
#include <string>

namespace tessera {

// Has each of them compute answers that are known, and names the first that fails.
std::optional<std::string> find_library_fault();

}  // namespace tessera
