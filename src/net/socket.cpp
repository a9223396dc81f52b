#include "net/socket.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

namespace tessera::net {
namespace {

// One end's address and port. An IPv4 address takes its IPv6 form, which is how a listener on [::] sees it.
struct End {
  std::array<unsigned char, 16> host{};
  uint16_t port = 0;

  bool is_loopback() const {
    const auto address = load<in6_addr>(bytes_of(host).data());
    return IN6_IS_ADDR_LOOPBACK(&address) || (IN6_IS_ADDR_V4MAPPED(&address) && host[12] == IN_LOOPBACKNET);
  }
};

std::optional<End> end_of(int fd, int (*ask)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 address{};
  socklen_t length = sizeof address;
  if (ask(fd, reinterpret_cast<sockaddr*>(&address), &length) < 0) return std::nullopt;
  End end{.port = address.sin6_port};
  if (address.sin6_family == AF_INET6) {
    std::memcpy(end.host.data(), &address.sin6_addr, end.host.size());
  } else if (address.sin6_family == AF_INET) {
    const in_addr host = load<sockaddr_in>(bytes_of(address).data()).sin_addr;
    end.host[10] = end.host[11] = 0xff;
    std::memcpy(&end.host[12], &host, sizeof host);
  } else {
    return std::nullopt;
  }
  return end;
}

// Every machine and container has the same loopback addresses. This tells their networks apart.
std::optional<std::string> name_of_this_network() {
  std::string boot = boot_id();
  struct stat space{};
  if (boot.empty() || ::stat("/proc/thread-self/ns/net", &space) < 0) return std::nullopt;
  return boot.append(bytes_of(space.st_ino));
}

}  // namespace

std::string boot_id() {
  std::string id(36, '\0');
  const Descriptor file(::open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC));
  return ::read(file.get(), id.data(), id.size()) == std::ssize(id) ? id : "";
}

StreamError stream_error(int error_number) {
  if (error_number == EMFILE || error_number == ENFILE) return StreamError::kNoDescriptors;
  return error_number == ECONNREFUSED ? StreamError::kRefused : StreamError::kBroken;
}

Path Socket::path(Side side) const {
  std::optional<End> caller = end_of(fd(), ::getsockname);
  std::optional<End> callee = end_of(fd(), ::getpeername);
  if (!caller || !callee) return {};
  if (side == Side::kCallee) std::swap(caller, callee);
  Path path{.name = std::string(bytes_of(*caller)).append(bytes_of(*callee)),
            .loopback = caller->is_loopback() && callee->is_loopback()};
  if (!path.loopback) return path;
  const std::optional<std::string> network = name_of_this_network();
  if (!network) return {};
  path.name += *network;
  return path;
}

void Socket::encrypt(Side side, Bytes key) {
  tls_ = std::make_unique<Tls>(static_cast<Transport&>(*this), side, key);
  tls_->flush();
}

Transfer Socket::send(std::span<const Bytes> pieces) {
  if (tls_) return tls_->send(pieces);
  if (pieces.size() == 1) return write(pieces[0]);
  std::array<iovec, IOV_MAX> vectors;
  const size_t count = std::min(pieces.size(), vectors.size());
  for (size_t i = 0; i < count; ++i) vectors[i] = {const_cast<char*>(pieces[i].data()), pieces[i].size()};
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
  return outcome(::sendmsg(fd(), &message, MSG_NOSIGNAL));
}

Transfer Socket::receive(MutableBytes into) {
  if (into.empty()) return {.error = error_};
  return tls_ ? tls_->receive(into) : read(into);
}

Transfer Socket::write(Bytes bytes) {
  return outcome(::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Transfer Socket::read(MutableBytes into) {
  const ssize_t result = ::recv(fd(), into.data(), into.size(), 0);
  drained_ = result < std::ssize(into);
  if (result == 0) errno = ECONNRESET;
  return outcome(result == 0 ? -1 : result);
}

Transfer Socket::outcome(ssize_t result) {
  if (result >= 0) return {.bytes = static_cast<size_t>(result)};
  if (errno == EAGAIN || errno == EINTR) return {};
  // The kernel tells of a refusal only once, to whichever call comes first.
  if (error_ == StreamError::kNone) error_ = stream_error(errno);
  return {.error = error_};
}

}  // namespace tessera::net
