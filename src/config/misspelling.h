// Tells a slip of the hand from a key that a later release has added.
#pragma once

#include <string_view>

namespace tessera {

// Whether `written` is `known`, the start of it, or within two edits of it (one, for a short key).
// A release must not add a key of which this holds for any earlier one.
bool resembles(std::string_view written, std::string_view known);

}  // namespace tessera
