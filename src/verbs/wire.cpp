#include "verbs/wire.h"

#include <sodium.h>

#include "base/check.h"

namespace tessera::wire {
namespace {

const unsigned char* raw(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

// It starts as the program is loaded, so no fork can find it half started.
const int kSodiumStart = sodium_init();

void need_sodium() { TESSERA_CHECK(kSodiumStart >= 0, "libsodium cannot start"); }

}  // namespace

Mac Derivation::derive(Bytes label, Bytes more) const {
  need_sodium();
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, raw(secret_), secret_.size());
  for (const Bytes part :
       {label, bytes_of(server_nonce_), bytes_of(proof_).substr(0, offsetof(Proof, mac)), more})
    crypto_auth_hmacsha256_update(&state, raw(part), part.size());
  Mac mac;
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

Mac Derivation::welcome_mac(const Welcome& welcome) const {
  return derive("server", bytes_of(welcome).substr(0, offsetof(Welcome, mac)));
}

Mac digest_of(const Path& path) {
  need_sodium();
  Mac digest;
  crypto_hash_sha256(digest.data(), raw(path.name), path.name.size());
  return digest;
}

bool same(const Mac& a, const Mac& b) { return crypto_verify_32(a.data(), b.data()) == 0; }

}  // namespace tessera::wire
