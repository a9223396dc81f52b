// The part of the Redis protocol that a client of GET, SET, DEL and WAIT needs. Replies are read in place:
// hiredis allocates and copies each one, which would be charged to Valkey.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace tessera::bench {

struct Reply {
  enum class Kind : uint8_t { kText, kNull, kError };

  Kind kind = Kind::kText;
  Bytes text;
};

void append_command(std::string& output, std::initializer_list<Bytes> words);

// Takes one reply off the front of `input`, if all of it is there. Throws at an array, or at nonsense.
std::optional<Reply> take_reply(Bytes& input);

}  // namespace tessera::bench
