#include "local/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "config/config.h"
#include "net/address.h"
#include "net/short_path.h"

namespace tessera::local {
namespace {

// Below the ports that Linux gives to outgoing connections. One of those could take a dead node's port
// before the node is started again.
constexpr uint16_t kFirstPort = 12000;
constexpr uint16_t kLastPort = 32000;

net::Descriptor new_socket(int family = AF_INET) {
  return net::Descriptor(net::or_throw(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
}

sockaddr_in loopback(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

}  // namespace

std::string PortPicker::pick() {
  std::random_device random;
  net::Descriptor holder = new_socket();
  for (int attempt = 0; attempt < 1000; ++attempt) {
    const uint16_t port = std::uniform_int_distribution<uint16_t>(kFirstPort, kLastPort)(random);
    const sockaddr_in address = loopback(port);
    // Bound without SO_REUSEADDR, so that it fails on a port that another picker holds.
    if (bind(holder.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) continue;
    const int on = 1;
    setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    held_.push_back(std::move(holder));
    return "127.0.0.1:" + std::to_string(port);
  }
  throw std::runtime_error("cannot find a free loopback port");
}

net::Descriptor connect_to(const std::string& address) {
  const auto attempt = [](const auto& peer, int family) {
    net::Descriptor socket = new_socket(family);
    const auto limit_sends = [&](timeval limit) {
      setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
    };
    limit_sends({.tv_sec = 1});
    if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer) != 0)
      return net::Descriptor();
    limit_sends({});
    return socket;
  };
  if (!address.starts_with(kUnixScheme))
    return attempt(loopback(net::parse_address(address).value().port), AF_INET);
  const net::ShortPath path(address.substr(kUnixScheme.size()));
  sockaddr_un peer{.sun_family = AF_UNIX};
  path.text().copy(peer.sun_path, sizeof peer.sun_path - 1);
  return attempt(peer, AF_UNIX);
}

}  // namespace tessera::local
