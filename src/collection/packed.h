// How the library's interface carries a command and its reply. include/tessera/collection.h says what they
// mean.
//
// A word is its length in 4 bytes, and its bytes. An element is its kind in one byte, and then a word, or 8
// bytes for an integer, a score or a count.
#pragma once

#include "collection/command.h"
#include "tessera/collection.h"

namespace tessera::collection {

// In any case. Null if there is none.
const Command* find_command(Bytes name);

// Null if these words are a command on one key, and otherwise what is wrong with them.
const char* find_misuse(Bytes words, bool may_write);

// Runs such words, which must lie just behind the key. Returns null and sets `reply`, or returns the refusal,
// which lasts for ever.
const char* run_packed(Bytes key, Bytes words, Holder& holder, uint64_t seed, std::string& reply);

size_t pack_words(std::span<const tessera_bytes> words, MutableBytes packed);
bool take_element(Bytes& reply, tessera_element& element);

}  // namespace tessera::collection
