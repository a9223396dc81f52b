// No bytes pass for a sealed value without the secret, and any value survives being sealed.
#include "etcd/seal.h"

#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tessera::etcd::seal, tessera::etcd::sealed_bounds, tessera::etcd::unseal;
  const tessera::Bytes bytes(reinterpret_cast<const char*>(data), size);
  TESSERA_CHECK(!unseal({"unknown to the fuzzer"}, {"key"}, bytes), "a forgery is refused");
  const std::string sealed = seal({"old", "new"}, {"key"}, bytes);
  TESSERA_CHECK(unseal({"new"}, {"key"}, sealed) == bytes, "a sealed value reads back");
  TESSERA_CHECK(!unseal({"new"}, {"other"}, sealed), "it does so only under its own key");
  const auto [lower, upper] = sealed_bounds(bytes);
  TESSERA_CHECK(lower < sealed && sealed < upper, "it lies between its bounds");
  return 0;
}
