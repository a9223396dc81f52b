#include "etcd/seal.h"

#include <sodium.h>

#include "format/archive.h"

namespace tessera::etcd {
namespace {

constexpr size_t kMacBytes = crypto_auth_hmacsha256_BYTES;

std::string with_length(Bytes value) {
  return std::string(bytes_of(static_cast<uint32_t>(value.size()))).append(value);
}

std::string mac(const std::string& secret, const Place& place, Bytes value) {
  const auto raw = [](Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); };
  const std::string covered = "tessera etcd value" + with_length(bytes_of(kFormatVersion)) +
                              with_length(place.key) + with_length(place.lease) + with_length(value);
  std::string result(kMacBytes, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, raw(secret), secret.size());
  crypto_auth_hmacsha256_update(&state, raw(covered), covered.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(result.data()));
  return result;
}

}  // namespace

std::string seal(const Secret& secret, const Place& place, Bytes value) {
  return std::string(value) + mac(secret.values().front(), place, value);
}

std::optional<std::string> unseal(const Secret& secret, const Place& place, Bytes sealed) {
  if (sealed.size() < kMacBytes) return std::nullopt;
  const Bytes value = sealed.substr(0, sealed.size() - kMacBytes);
  for (const std::string& accepted : secret.values()) {
    if (sodium_memcmp(mac(accepted, place, value).data(), &sealed[value.size()], kMacBytes) == 0)
      return std::string(value);
  }
  return std::nullopt;
}

}  // namespace tessera::etcd
