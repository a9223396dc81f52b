#include "memserver/admission.h"

namespace tessera::memserver {

Verdict judge(const wire::Proof& proof, const wire::Nonce& server_nonce, const Secret& secret,
              const Path& path, const wire::Welcome& facts) {
  Verdict verdict{.welcome = facts};
  const Secret::Values values = secret.values();
  for (size_t i = 0; i < proof.macs.size(); ++i) {
    for (const std::string& value : values) {
      if (!wire::same(proof.macs[i], wire::Derivation(value, server_nonce, proof).proof_mac())) continue;
      verdict.welcome.known_secrets |= 1U << i;
      verdict.proved.push_back(value);
    }
  }
  if (verdict.proved.empty()) return {.welcome = {.admission = wire::Admission::kWrongSecret}};

  const bool direct = !path.name.empty() && wire::same(proof.path, wire::digest_of(path));
  verdict.welcome.encrypted = direct ? 0 : 1;
  const wire::Derivation derived(verdict.proved.back(), server_nonce, proof);
  verdict.welcome.mac = derived.welcome_mac(verdict.welcome);
  if (!direct) verdict.traffic_key = derived.traffic_key();
  return verdict;
}

}  // namespace tessera::memserver
