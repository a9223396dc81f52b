#include "config/misspelling.h"

#include <algorithm>

namespace tessera {
namespace {

// An edit inserts, removes or changes one character.
bool within_edits(std::string_view a, std::string_view b, int edits) {
  const auto same = static_cast<size_t>(std::ranges::mismatch(a, b).in1 - a.begin());
  a.remove_prefix(same);
  b.remove_prefix(same);
  if (a.empty() || b.empty()) return std::ssize(a) + std::ssize(b) <= edits;
  return edits > 0 && (within_edits(a.substr(1), b, edits - 1) || within_edits(a, b.substr(1), edits - 1) ||
                       within_edits(a.substr(1), b.substr(1), edits - 1));
}

}  // namespace

bool resembles(std::string_view written, std::string_view known) {
  return known.starts_with(written) || within_edits(written, known, known.size() <= 4 ? 1 : 2);
}

}  // namespace tessera
