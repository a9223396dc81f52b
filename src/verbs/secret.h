// The cluster's secret, as a process holds it, and the process's rule for when to encrypt with it.
#pragma once

#include <functional>
#include <memory>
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

// Copies share their source, and any thread may use one.
class Secret {
 public:
  // The secret in force and, while it is being changed, the one that will replace it.
  static constexpr size_t kMostValues = 2;
  using Values = std::vector<std::string>;

  Secret() : Secret(std::string()) {}
  // One that never changes.
  Secret(std::string value)  // NOLINT(google-explicit-constructor)
      : Secret([values = Values{std::move(value)}] { return values; }) {}
  Secret(const char* value) : Secret(std::string(value)) {}  // NOLINT(google-explicit-constructor)
  explicit Secret(std::function<Values()> source)
      : source_(std::make_shared<std::function<Values()>>(std::move(source))) {}

  // One value or two, with the one in force first. They may differ from one call to the next. Whoever proves
  // something does so under each, and whoever checks a proof accepts any.
  Values values() const { return (*source_)(); }

  Encryption encryption = Encryption::kAuto;

 private:
  std::shared_ptr<const std::function<Values()>> source_;
};

}  // namespace tessera
