// Reads arbitrary bytes as a record's guard.
#include "format/guard.h"

#include "base/check.h"
#include "format/extensions.h"

namespace tessera {
namespace {

void read_guard(Bytes extensions) {
  const auto guard = Guard::decode(extensions);
  if (!guard) return;
  const Buffer encoded = guard->encode();
  const auto again = Guard::decode(encoded.bytes());
  TESSERA_CHECK(again && again->encode().bytes() == encoded.bytes() && encoded.size() <= extensions.size(),
                "a guard is not what its fields encode to");
  for (const Decision& decision : guard->decisions) {
    for (const Bytes key : split_keys(decision.keys))
      TESSERA_CHECK(key.size() < decision.keys.size(), "a key reaches outside its decision");
  }
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const tessera::Bytes bytes(reinterpret_cast<const char*>(data), size);
  tessera::read_guard(bytes);
  if (size <= tessera::kMaxRecordBytes) tessera::read_guard(tessera::extension(tessera::kGuardTag, bytes));
  return 0;
}
