// The text of a network address: "host:port", where the host is a name, an IPv4 address or an [IPv6] address.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tessera::net {

struct Address {
  std::string host;   // Without brackets.
  uint16_t port = 0;  // A listener takes 0 to mean any free port.

  // Puts brackets around an IPv6 address.
  std::string text() const;
};

// Accepts only what text() gives, so that no address has two spellings. It looks no name up.
std::optional<Address> parse_address(std::string_view text);

}  // namespace tessera::net
