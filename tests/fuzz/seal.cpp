// No bytes pass for a sealed value without the secret, and any value survives being sealed.
#include "etcd/seal.h"

#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tessera::etcd::seal, tessera::etcd::unseal;
  const tessera::Bytes bytes(reinterpret_cast<const char*>(data), size);
  TESSERA_CHECK(!unseal("unknown to the fuzzer", {"key"}, bytes), "a forgery is refused");
  const std::string sealed = seal("ours", {"key"}, bytes);
  TESSERA_CHECK(unseal("ours", {"key"}, sealed) == bytes, "a sealed value reads back");
  TESSERA_CHECK(!unseal("ours", {"other"}, sealed), "it does so only under its own key");
  return 0;
}
