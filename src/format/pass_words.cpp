#include "format/pass_words.h"

#include "format/hash.h"

namespace tessera {

uint32_t Doorbell::checksum() const {
  return static_cast<uint32_t>(tessera::checksum(bytes_of(*this).substr(sizeof check)));
}

std::string Doorbell::address() const {
  const std::string end = ":" + std::to_string(port);
  if (is_ipv6 == 0) return std::string(host.begin(), std::ranges::find(host, '\0')) + end;
  constexpr Bytes kDigits = "0123456789abcdef";
  std::string text = "[";
  for (size_t i = 0; i < host.size(); ++i) {
    if (i > 0 && i % 2 == 0) text += ':';
    text += {kDigits[static_cast<uint8_t>(host[i]) / 16], kDigits[static_cast<uint8_t>(host[i]) % 16]};
  }
  return text + "]" + end;
}

}  // namespace tessera
