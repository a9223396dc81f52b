// What a script can set in its libraries. Scripts share those, so each starts with settings of its own.
#pragma once

#include <cstdint>

namespace tessera::gateway {

struct ScriptSettings {
  static constexpr int kMaxJsonDepth = 1000;
  static constexpr int kMaxJsonDigits = 14;
  // In the order of their names in cjson.
  enum class InvalidNumbers : uint8_t { kOff, kOn, kNull };

  uint64_t dice = 0;  // The state of math.random.
  int encode_max_depth = kMaxJsonDepth;
  int decode_max_depth = kMaxJsonDepth;
  InvalidNumbers encode_invalid_numbers = InvalidNumbers::kOff;
  int encode_number_precision = kMaxJsonDigits;
  // An array is too sparse if its highest index is above both `sparse_safe` and `sparse_ratio` times its
  // count, unless that ratio is 0. It is then an error, or else converted to an object.
  bool sparse_convert = false;
  int sparse_ratio = 2;
  int sparse_safe = 10;
  bool encode_keep_buffer = true;  // It has no effect.
};

}  // namespace tessera::gateway
