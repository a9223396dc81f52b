#include "base/glob.h"

#include <algorithm>
#include <optional>

namespace tessera {
namespace {

unsigned char take(Bytes& pattern) {
  const char first = pattern[0];
  pattern.remove_prefix(1);
  return first;
}

// Takes a set whose `[` is gone. One that is never closed ends with the pattern.
bool take_set(Bytes& pattern, unsigned char byte) {
  const bool negated = pattern.starts_with('^');
  if (negated) take(pattern);
  bool found = false;
  while (!pattern.empty()) {
    const unsigned char first = take(pattern);
    if (first == ']') break;
    if (first == '\\' && !pattern.empty()) {
      found |= take(pattern) == byte;
    } else if (pattern.size() >= 2 && pattern[0] == '-') {
      take(pattern);
      const unsigned char last = take(pattern);
      found |= std::min(first, last) <= byte && byte <= std::max(first, last);
    } else {
      found |= first == byte;
    }
  }
  return found != negated;
}

// Takes the part of the pattern that stands for one byte.
bool take_match(Bytes& pattern, unsigned char byte) {
  const unsigned char first = take(pattern);
  if (first == '?') return true;
  if (first == '[') return take_set(pattern, byte);
  return (first == '\\' && !pattern.empty() ? take(pattern) : first) == byte;
}

}  // namespace

bool glob_matches(Bytes pattern, Bytes text) {
  // Only the latest star ever needs to take more, which is what keeps this from going exponential.
  std::optional<Bytes> after_star;
  Bytes star_text;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      take(pattern);
      after_star = pattern;
      star_text = text;
    } else if (!pattern.empty() && take_match(pattern, text[0])) {
      text.remove_prefix(1);
    } else if (after_star) {
      star_text.remove_prefix(1);
      pattern = *after_star;
      text = star_text;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == Bytes::npos;
}

}  // namespace tessera
