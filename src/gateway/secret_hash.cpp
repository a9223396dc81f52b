#include "gateway/secret_hash.h"

#include <sodium.h>

#include <array>
#include <bit>

namespace tessera::gateway {

uint64_t secret_hash(Bytes bytes) {
  static const auto kSecret = [] {
    std::array<unsigned char, crypto_shorthash_KEYBYTES> secret{};
    crypto_shorthash_keygen(secret.data());
    return secret;
  }();
  std::array<unsigned char, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                   kSecret.data());
  return std::bit_cast<uint64_t>(hash);
}

}  // namespace tessera::gateway
