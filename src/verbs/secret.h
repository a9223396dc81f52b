// The cluster's secret, as a process holds it, and the process's rule for when to encrypt with it.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace tessera {

// When a connection that this process dials is encrypted. One that passes through a relay or through address
// translation always is. Encryption adds about half to the CPU time of a game's load (journal/encryption.md).
enum class Encryption : uint8_t {
  kAuto,  // Unless it is on loopback. This is the default.
  // On loopback too. That protects little, since only root can watch loopback, so use it to measure the cost.
  kAlways,
  // In no other case, which saves that CPU time. Whoever can read or forge packets can then read or change
  // values, so use it only on a network where nobody can, or over WireGuard or IPsec.
  kTrustedNetwork,
};

struct Secret {
  // This process proves the first. While the secret is being changed there is a second, and it accepts both.
  using Values = std::vector<std::string>;

  Secret() : Secret("") {}
  Secret(const char* text) : Secret(std::string(text)) {}  // NOLINT(google-explicit-constructor)
  // NOLINTNEXTLINE(google-explicit-constructor)
  Secret(std::string text) : values([fixed = Values{std::move(text)}] { return fixed; }) {}

  // Any thread may call it. See net/secret_file.h.
  std::function<Values()> values;
  Encryption encryption = Encryption::kAuto;
};

}  // namespace tessera
