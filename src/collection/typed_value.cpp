#include "collection/typed_value.h"

#include "format/hash.h"

namespace tessera {
namespace {

// No text in UTF-8 has its first byte.
constexpr Bytes kMagic = "\xf5typed\xc1";
constexpr size_t kChecksumAt = kMagic.size() + sizeof(ValueType);
static_assert(kChecksumAt + sizeof(uint64_t) == kTypeHeaderBytes);

}  // namespace

TypedValue typed_value(Bytes key, Bytes stored) {
  if (stored.size() < kTypeHeaderBytes || !stored.starts_with(kMagic)) return {.body = stored};
  const auto type = load<ValueType>(&stored[kMagic.size()]);
  if (type > ValueType::kSet || load<uint64_t>(&stored[kChecksumAt]) != checksum(key))
    return {.body = stored};
  return {type, stored.substr(kTypeHeaderBytes)};
}

bool is_stored_bare(Bytes key, ValueType type, Bytes body) {
  return type == ValueType::kString && typed_value(key, body).body.size() == body.size();
}

std::string stored_form(Bytes key, ValueType type, Bytes body) {
  if (is_stored_bare(key, type, body)) return std::string(body);
  std::string stored;
  stored.reserve(kTypeHeaderBytes + body.size());
  stored.append(kMagic).append(bytes_of(type)).append(bytes_of(checksum(key))).append(body);
  return stored;
}

}  // namespace tessera
