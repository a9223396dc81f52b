#include "bench/socket.h"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

#include "bench/system.h"

namespace tessera::bench {
namespace {

// Applies bind or connect to a new socket. Accepted sockets inherit TCP_NODELAY.
Descriptor open_socket(int (*attach)(int, const sockaddr*, socklen_t), const char* name, uint16_t port) {
  Descriptor result(net::or_throw(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  net::or_throw(setsockopt(result.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  net::or_throw(attach(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), name);
  return result;
}

size_t bytes_moved(ssize_t result, const char* call) {
  if (result < 0 && errno == EAGAIN) return 0;
  return static_cast<size_t>(net::or_throw(static_cast<int>(result), call));
}

}  // namespace

Descriptor listen_on_free_port() {
  Descriptor listener = open_socket(bind, "bind", 0);
  net::or_throw(listen(listener.get(), 1), "listen");
  return listener;
}

uint16_t port_of(const Descriptor& listener) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  net::or_throw(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return ntohs(address.sin_port);
}

Descriptor accept_from(const Descriptor& listener) {
  return Descriptor(net::or_throw(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"));
}

Descriptor connect_to(uint16_t port) { return open_socket(connect, "connect", port); }

size_t send_some(const Descriptor& socket, Bytes bytes, int flags) {
  return bytes_moved(send(socket.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL), "send");
}

size_t receive_some(const Descriptor& socket, MutableBytes room, int flags) {
  const ssize_t result = recv(socket.get(), room.data(), room.size(), flags);
  if (result == 0) throw Failure("the peer closed the connection");
  return bytes_moved(result, "recv");
}

}  // namespace tessera::bench
