#include "net/tcp.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <climits>

namespace tessera::net {
namespace {

// A silent peer whose machine has gone is dropped after a minute.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbes = 3;

constexpr int kAcceptsPerTurn = 64;
constexpr Duration kAcceptPause = 50ms;

void set_option(const Descriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

// An accepted socket inherits these options from its listener.
Descriptor open_socket(const Endpoint& endpoint) {
  Descriptor socket(::socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return socket;
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbes);
  return socket;
}

StreamError error_from_errno() {
  return errno == ECONNREFUSED ? StreamError::kRefused : StreamError::kBroken;
}

ssize_t send_pieces(int fd, std::span<const Bytes> pieces) {
  if (pieces.size() == 1) return ::send(fd, pieces[0].data(), pieces[0].size(), MSG_NOSIGNAL);
  std::array<iovec, IOV_MAX> vectors;
  const size_t count = std::min(pieces.size(), vectors.size());
  for (size_t i = 0; i < count; ++i) vectors[i] = {const_cast<char*>(pieces[i].data()), pieces[i].size()};
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
  return ::sendmsg(fd, &message, MSG_NOSIGNAL);
}

class TcpStream final : public Stream, Poller::Handler {
 public:
  TcpStream(Env& env, Poller& poller, StreamEvents& events)
      : Handler(poller), events_(events), failure_(env, [this] { report_failure(); }) {}
  ~TcpStream() override { leave(socket_.get()); }

  void adopt(Descriptor socket) {
    socket_ = std::move(socket);
    update_interest();
  }

  void dial(Resolver& resolver, const std::string& address) {
    question_.answer = [this](const std::optional<Endpoint>& endpoint) {
      if (!endpoint) return fail(StreamError::kBroken);
      Descriptor socket = open_socket(*endpoint);
      if (!socket.is_open()) return fail(StreamError::kBroken);
      if (::connect(socket.get(), endpoint->address(), endpoint->length) < 0 && errno != EINPROGRESS) {
        return fail(error_from_errno());
      }
      adopt(std::move(socket));
    };
    resolver.ask(address, question_);
  }

  Transfer send(std::span<const Bytes> pieces) override {
    const Transfer sent =
        socket_.is_open() ? outcome(send_pieces(socket_.get(), pieces)) : Transfer{0, error_};
    size_t offered = 0;
    for (const Bytes piece : pieces) offered += piece.size();
    if (sent.bytes < offered && sent.error == StreamError::kNone) {
      writing_ = true;
      update_interest();
    }
    return sent;
  }

  Transfer receive(MutableBytes into) override {
    if (!socket_.is_open() || into.empty()) return {0, error_};
    const ssize_t result = ::recv(socket_.get(), into.data(), into.size(), 0);
    return result == 0 ? note(StreamError::kBroken) : outcome(result);
  }

  void set_reading(bool reading) override {
    reading_ = reading;
    update_interest();
  }

 private:
  void on_ready(uint32_t events) override {
    const Poller& owner = poller();
    if (writing_ && (events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0) {
      writing_ = false;
      events_.on_writable();
      if (owner.handler_has_left()) return;
      update_interest();  // Only now, because another short send would have undone it.
    }
    if (reading_ && (events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0) events_.on_readable();
  }

  void update_interest() {
    if (socket_.is_open()) {
      const uint32_t events = (reading_ ? uint32_t{EPOLLIN} : 0) | (writing_ ? uint32_t{EPOLLOUT} : 0);
      if (wait_for(socket_.get(), events) < 0) fail(StreamError::kBroken);
    } else if (error_ != StreamError::kNone) {
      failure_.after(0ns);
    }
  }

  Transfer outcome(ssize_t result) {
    if (result >= 0) return {.bytes = static_cast<size_t>(result)};
    return errno == EAGAIN || errno == EINTR ? Transfer{} : note(error_from_errno());
  }

  // The kernel tells of a refusal only once, to whichever call comes first.
  Transfer note(StreamError error) {
    if (error_ == StreamError::kNone) error_ = error;
    return {.error = error_};
  }

  // For failures that epoll will not report.
  void fail(StreamError error) {
    note(error);
    wait_for(socket_.get(), 0);
    socket_ = Descriptor();
    failure_.after(0ns);
  }

  void report_failure() {
    if (std::exchange(writing_, false)) {
      failure_.after(0ns);
      events_.on_writable();
    } else if (reading_) {
      failure_.after(0ns);
      events_.on_readable();
    }
  }

  StreamEvents& events_;
  Descriptor socket_;  // Not open while the name is looked up, or after fail().
  StreamError error_ = StreamError::kNone;
  bool reading_ = true;
  bool writing_ = false;
  Resolver::Question question_;
  Timer failure_;
};

class TcpListener final : public Listener, Poller::Handler {
 public:
  TcpListener(Env& env, Poller& poller, const std::string& address, std::function<void(Descriptor)> accept)
      : Handler(poller), accept_(std::move(accept)), pause_(env, [this] { resume(); }) {
    const std::string what = "cannot listen on " + address;
    const std::optional<Endpoint> endpoint = resolve(address, Names::kLookUp);
    if (!endpoint) {
      throw std::system_error(EINVAL, std::generic_category(), what + " (not HOST:PORT, or an unknown host)");
    }
    socket_ = open_socket(*endpoint);
    or_throw(socket_.get(), what);
    set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
    or_throw(::bind(socket_.get(), endpoint->address(), endpoint->length), what);
    or_throw(::listen(socket_.get(), SOMAXCONN), what);
    or_throw(wait_for(socket_.get(), EPOLLIN), what);
  }
  ~TcpListener() override { leave(socket_.get()); }

  uint16_t port() const override {
    static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
    sockaddr_in6 bound{};
    socklen_t length = sizeof bound;
    ::getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&bound), &length);
    return ntohs(bound.sin6_port);
  }

 private:
  void on_ready(uint32_t /*events*/) override {
    const Poller& owner = poller();
    for (int i = 0; i < kAcceptsPerTurn && !owner.handler_has_left(); ++i) {
      Descriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) pause();
        return;
      }
      accept_(std::move(socket));
    }
  }

  // The connection stays queued, so the listener stays readable: without a pause the loop would spin.
  void pause() {
    wait_for(socket_.get(), 0);
    pause_.after(kAcceptPause);
  }

  void resume() {
    if (wait_for(socket_.get(), EPOLLIN) < 0) pause();
  }

  std::function<void(Descriptor)> accept_;
  Descriptor socket_;
  Timer pause_;
};

}  // namespace

std::unique_ptr<Stream> tcp_connect(Env& env, Poller& poller, Resolver& resolver, const std::string& address,
                                    StreamEvents& events) {
  auto stream = std::make_unique<TcpStream>(env, poller, events);
  stream->dial(resolver, address);
  return stream;
}

std::unique_ptr<Stream> tcp_adopt(Env& env, Poller& poller, Descriptor socket, StreamEvents& events) {
  auto stream = std::make_unique<TcpStream>(env, poller, events);
  stream->adopt(std::move(socket));
  return stream;
}

std::unique_ptr<Listener> tcp_listen(Env& env, Poller& poller, const std::string& address,
                                     std::function<void(Descriptor)> accept) {
  return std::make_unique<TcpListener>(env, poller, address, std::move(accept));
}

}  // namespace tessera::net
