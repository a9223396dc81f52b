// Tells the simulator which key the next probe is about.
#pragma once

#include <string_view>

#ifdef TESSERA_SIMULATION
namespace tessera {
// It is valid only during that probe.
inline std::string_view probed_key;
}  // namespace tessera
#define TESSERA_PROBED_KEY(key) void(::tessera::probed_key = (key))
#else
#define TESSERA_PROBED_KEY(key) void()
#endif
