#include "verbs/wire.h"

#include <sodium.h>

#include <initializer_list>

namespace tessera::wire {
namespace {

const unsigned char* raw(Bytes bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

Mac hmac(Bytes secret, std::initializer_list<Bytes> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, raw(secret), secret.size());
  for (const Bytes part : parts) crypto_auth_hmacsha256_update(&state, raw(part), part.size());
  Mac mac;
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

}  // namespace

Mac peer_mac(Bytes secret, const Nonce& server, const Nonce& peer) {
  return hmac(secret, {"peer", bytes_of(server), bytes_of(peer)});
}

Mac server_mac(Bytes secret, const Nonce& server, const Nonce& peer, const Welcome& welcome) {
  const Bytes fields = bytes_of(welcome).substr(0, offsetof(Welcome, mac));
  return hmac(secret, {"server", bytes_of(server), bytes_of(peer), fields});
}

bool same(const Mac& a, const Mac& b) { return crypto_verify_32(a.data(), b.data()) == 0; }

}  // namespace tessera::wire
