#include "memserver/admission.h"

namespace tessera::memserver {

Verdict judge(const wire::Proof& proof, const wire::Nonce& server_nonce, const Secret& secret,
              const Path& path, const wire::Welcome& facts) {
  const wire::Derivation derived(secret.value, server_nonce, proof);
  if (!wire::same(proof.mac, derived.proof_mac()))
    return {.welcome = {.admission = wire::Admission::kWrongSecret}};

  Verdict verdict{.welcome = facts};
  const bool direct = !path.name.empty() && wire::same(proof.path, wire::digest_of(path));
  verdict.welcome.direct = direct ? 1 : 0;
  verdict.welcome.encrypted = direct && proof.wants_encryption == 0 ? 0 : 1;
  verdict.welcome.mac = derived.welcome_mac(verdict.welcome);
  if (verdict.welcome.encrypted != 0) verdict.traffic_key = derived.traffic_key();
  return verdict;
}

}  // namespace tessera::memserver
