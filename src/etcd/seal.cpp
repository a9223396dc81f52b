#include "etcd/seal.h"

#include <sodium.h>

namespace tessera::etcd {
namespace {

constexpr size_t kMacBytes = crypto_auth_hmacsha256_BYTES;

std::string with_length(Bytes value) {
  return std::string(bytes_of(static_cast<uint32_t>(value.size()))).append(value);
}

std::string mac(const std::string& secret, const Place& place, Bytes value) {
  const auto raw = [](Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); };
  const std::string covered =
      "tessera etcd value" + with_length(place.key) + with_length(place.lease) + with_length(value);
  std::string result(kMacBytes, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, raw(secret), secret.size());
  crypto_auth_hmacsha256_update(&state, raw(covered), covered.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(result.data()));
  return result;
}

}  // namespace

std::string seal(const Secret::Values& secrets, const Place& place, Bytes value) {
  std::string sealed = with_length(value);
  for (const std::string& secret : secrets) sealed += mac(secret, place, value);
  return sealed;
}

std::optional<std::string> unseal(const Secret::Values& secrets, const Place& place, Bytes sealed) {
  if (sealed.size() < sizeof(uint32_t)) return std::nullopt;
  const auto length = load<uint32_t>(sealed.data());
  sealed.remove_prefix(sizeof length);
  if (length > sealed.size()) return std::nullopt;
  const Bytes value = sealed.substr(0, length);
  const Bytes macs = sealed.substr(length);
  if (macs.size() % kMacBytes != 0 || macs.size() > Secret::kMostValues * kMacBytes) return std::nullopt;
  for (const std::string& secret : secrets) {
    const std::string expected = mac(secret, place, value);
    for (size_t at = 0; at < macs.size(); at += kMacBytes) {
      if (sodium_memcmp(expected.data(), &macs[at], kMacBytes) == 0) return std::string(value);
    }
  }
  return std::nullopt;
}

std::pair<std::string, std::string> sealed_bounds(Bytes value) {
  const std::string start = with_length(value);
  return {start, start + std::string((Secret::kMostValues * kMacBytes) + 1, '\xff')};
}

}  // namespace tessera::etcd
