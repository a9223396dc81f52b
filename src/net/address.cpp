#include "net/address.h"

#include <charconv>

namespace tessera::net {
namespace {

constexpr size_t kLongestAddressBytes = 255;
// A colon belongs to an IPv6 address, and a percent sign comes before the name of its interface.
constexpr std::string_view kHostCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:%";

}  // namespace

std::string Address::text() const {
  return (host.find(':') == std::string::npos ? host : "[" + host + "]") + ":" + std::to_string(port);
}

std::optional<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || text.size() > kLongestAddressBytes) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.empty() || host.find_first_not_of(kHostCharacters) != std::string_view::npos) return std::nullopt;

  Address address{.host = std::string(host)};
  std::from_chars(text.data() + colon + 1, text.data() + text.size(), address.port);
  // This also refuses a port that is too large, has a leading zero, or is followed by anything.
  if (address.text() != text) return std::nullopt;
  return address;
}

}  // namespace tessera::net
