#include "gateway/raw_client.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>

#include "net/resolver.h"

namespace tessera::gateway {

std::string bulk(const std::string& value) {
  return "$" + std::to_string(value.size()) + "\r\n" + value + "\r\n";
}

std::string encode(const std::vector<std::string>& words) {
  std::string bytes = "*" + std::to_string(words.size()) + "\r\n";
  for (const std::string& word : words) bytes += bulk(word);
  return bytes;
}

RawClient::RawClient(uint16_t port) : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const net::Endpoint gateway = net::resolve_now({"127.0.0.1", port}).endpoints.at(0);
  net::or_throw(::connect(socket_.get(), gateway.address(), gateway.length), "connect");
  const timeval patience{.tv_sec = 60};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    ::setsockopt(socket_.get(), SOL_SOCKET, option, &patience, sizeof patience);
}

void RawClient::send(std::string_view bytes) const {
  while (!bytes.empty()) {
    bytes.remove_prefix(net::or_throw(
        static_cast<int>(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)), "send"));
  }
}

std::string_view RawClient::send_until_stuck(std::string_view bytes) const {
  for (pollfd room{socket_.get(), POLLOUT}; !bytes.empty() && ::poll(&room, 1, 300) > 0;) {
    const auto sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    bytes.remove_prefix(net::or_throw(static_cast<int>(sent), "send"));
  }
  return bytes;
}

void RawClient::send_and_close_own_side(std::string_view bytes) const {
  const int on = 1;
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_CORK, &on, sizeof on);
  send(bytes);
  close_own_side();
}

void RawClient::close_own_side() const { ::shutdown(socket_.get(), SHUT_WR); }

bool RawClient::is_heard() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_unacked == 0 && info.tcpi_state != TCP_CLOSE;
}

std::string RawClient::reply() {
  while (received_.find("\r\n", taken_) == std::string::npos) {
    if (!receive()) return "";
  }
  std::string whole = take(received_.find("\r\n", taken_) + 2 - taken_);
  const char type = whole[0];
  if (type != '$' && type != '*' && type != '>' && type != '%' && type != '~') return whole;
  const int count = std::stoi(whole.substr(1));
  if (type == '$') return count < 0 ? whole : whole + take(count + 2);
  for (int i = 0; i < (type == '%' ? 2 * count : count); ++i) whole += reply();
  return whole;
}

std::string RawClient::operator()(const std::string& line) {
  send(line + "\r\n");
  return reply();
}

std::string RawClient::call(const std::vector<std::string>& words) {
  send(encode(words));
  return reply();
}

bool RawClient::receive() {
  received_.erase(0, std::exchange(taken_, 0));
  std::array<char, 65536> chunk;
  const auto count = static_cast<int>(::recv(socket_.get(), chunk.data(), chunk.size(), 0));
  if (count < 0 && errno == ECONNRESET) return false;
  received_.append(chunk.data(), net::or_throw(count, "recv"));
  return count > 0;
}

std::string RawClient::take(size_t count) {
  while (received_.size() - taken_ < count) {
    if (!receive()) throw std::runtime_error("the connection closed in the middle of a reply");
  }
  return received_.substr(std::exchange(taken_, taken_ + count), count);
}

}  // namespace tessera::gateway
