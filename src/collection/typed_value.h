// How a value says that it is a hash or a set. The store sees only bytes, so scans, backups and the archive
// carry the type without knowing of it. Widths are in bits.
//
//   magic 56 | type 8 | checksum of the key 64 | body
//
// Any other value is a string, and is its own body. The checksum keeps a hash's bytes from passing for a hash
// under another key. A string that starts with its own key's header is stored behind one more.
#pragma once

#include <string>

#include "base/bytes.h"

namespace tessera {

enum class ValueType : uint8_t { kString, kHash, kSet };

constexpr size_t kTypeHeaderBytes = 16;

struct TypedValue {
  ValueType type = ValueType::kString;
  Bytes body;
};

// The body points into `stored`.
TypedValue typed_value(Bytes key, Bytes stored);
// Whether stored_form() would be the body itself.
bool is_stored_bare(Bytes key, ValueType type, Bytes body);
std::string stored_form(Bytes key, ValueType type, Bytes body);

}  // namespace tessera
