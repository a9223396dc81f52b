// The server's half of the handshake: it judges a peer's proof.
#pragma once

#include "verbs/wire.h"

namespace tessera::memserver {

struct Verdict {
  wire::Welcome welcome;
  wire::Mac traffic_key{};
  std::string secret;  // That the peer has proved.
};

// `facts` is what the peer is told if it is admitted, and `path` is the connection as the server sees it.
Verdict judge(const wire::Proof& proof, const wire::Nonce& server_nonce, const Secret& secret,
              const Path& path, const wire::Welcome& facts);

}  // namespace tessera::memserver
