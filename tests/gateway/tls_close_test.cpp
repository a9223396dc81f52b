// A TLS client that sends only a close_notify undoes no later write on another thread. The test turns the
// connection's loop itself, so that thread is stalled just where the test says.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>

#include <linux/sockios.h>

#include "gateway/connection.h"
#include "gateway/execute/courier.h"
#include "gateway/in_process.h"
#include "gateway/secret_hash.h"
#include "net/resolver.h"

namespace tessera::gateway {
namespace {

using enum Writer::Admission;

class TlsClose : public testing::Test, Writer::Socket {
 protected:
  // The store answers no request for it until the test is over.
  static constexpr const char* kKey = "held:sword";

  void SetUp() override {
    net::Descriptor accepted;
    const auto listener =
        loop.listen_for_sockets("127.0.0.1:0", [&](net::Descriptor socket) { accepted = std::move(socket); });
    const net::Endpoint gateway = net::resolve_now({"127.0.0.1", listener->port()}).endpoints.at(0);
    ASSERT_EQ(::connect(client.get(), gateway.address(), gateway.length), 0);
    ::fcntl(client.get(), F_SETFL, O_NONBLOCK);
    const int on = 1;
    ::setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    ASSERT_TRUE(turn_until([&] { return accepted.is_open(); }));
    connection.emplace(loop, std::move(accepted), backend, interpreter, shared, 1, caught_up, 0,
                       [this] { connection.reset(); });
    SSL_set_fd(ssl.get(), client.get());
    ASSERT_TRUE(turn_until([&] { return SSL_connect(ssl.get()) == 1; }));
    // Otherwise it would depend on the clock whether the guard lets a closed connection's write begin.
    start(encode({"CLIENT", "NO-RESEND", "ON"}));
    ASSERT_EQ(reply(), kOk);
  }

  void TearDown() override {
    later.reset();
    release_the_store();
    const linger reset{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(client.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    client = net::Descriptor();
    EXPECT_TRUE(turn_until([&] { return !connection; }));
    EXPECT_EQ(write_later(kKey), kGranted);
  }

  static Settings with_certificate(const std::string& file) {
    EXPECT_EQ(support::run({"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=own",
                            "-out", file + ".crt", "-keyout", file + ".key"})
                  .code,
              0);
    return {.tls = std::make_shared<TlsIdentity>(file + ".crt", file + ".key"),
            .buffer_bytes = 16 * kMiB,
            .timeout_ms = 600'000};
  }

  bool turn_until(const std::function<bool()>& is_done) {
    for (const Time deadline = loop.now() + 60s; loop.now() < deadline; loop.turn(1ms))
      if (is_done()) return true;
    return false;
  }

  bool has_arrived() const {
    int waiting = 0;
    return ::ioctl(client.get(), SIOCOUTQ, &waiting) == 0 && waiting == 0;
  }

  void await_arrival() const {
    ASSERT_TRUE(support::eventually([&] { return has_arrived(); }));
  }

  bool write(const std::string& bytes) const {
    return SSL_write(ssl.get(), bytes.data(), static_cast<int>(bytes.size())) > 0;
  }

  void send(const std::string& bytes) const {
    ASSERT_TRUE(write(bytes));
    await_arrival();
  }

  void start(const std::string& command) {
    const uint64_t before = shared.commands;
    send(command);
    ASSERT_TRUE(turn_until([&] { return shared.commands > before; }));
  }

  void notify_close() const {
    ASSERT_EQ(SSL_shutdown(ssl.get()), 0);
    await_arrival();
  }

  std::string reply() {
    std::array<char, 200> room{};
    int count = 0;
    EXPECT_TRUE(turn_until([&] { return (count = SSL_read(ssl.get(), room.data(), room.size())) > 0; }));
    return {room.data(), static_cast<size_t>(std::max(count, 0))};
  }

  // The rest plays another connection, which stays open.
  void look_for_close() override { other.note_open(shared.writes.now()); }
  Writer::Admission write_later(Bytes key) { return other.admit(later.emplace(other, std::array{key})); }
  bool may_read() {
    return shared.writes.admit_read(std::array{secret_hash(kKey)}, shared.writes.now(), other.owner());
  }

  void expect_a_later_write_to_get_its_own_refused() {
    ASSERT_EQ(write_later(kKey), kGranted);
    later.reset();
    EXPECT_THAT(reply(), is_error("UNAVAILABLE"));
  }

  const support::TempDir dir;
  net::Loop loop;
  Shared shared{with_certificate(dir.path() / "own")};
  Courier courier{loop, shared.couriers, shared.memory};
  Interpreter interpreter{shared.memory};
  const CaughtUp caught_up;
  Backend backend{loop, Client(), courier};
  std::optional<Connection> connection;
  Writer other{shared.writes, 2, courier, this};
  std::optional<Writer::Write> later;
  net::Descriptor client{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, void (*)(SSL*)> ssl{SSL_new(context.get()), SSL_free};
};

TEST_F(TlsClose, AWriteThatLiesUnreadBeforeACloseIsRefused) {
  send(encode({"SET", kKey, "old"}));
  notify_close();
  expect_a_later_write_to_get_its_own_refused();
}

TEST_F(TlsClose, SoIsOneThatHasLeftTheKernel) {
  send(encode({"SET", kKey, "old"}));
  notify_close();
  ASSERT_TRUE(loop.hear());
  expect_a_later_write_to_get_its_own_refused();
}

TEST_F(TlsClose, SoIsOneWhoseCloseLiesSeveralReadsBehindIt) {
  send(encode({"SET", kKey, "old"}) + encode({"ECHO", std::string(56 * kKiB, 'x')}));
  notify_close();
  expect_a_later_write_to_get_its_own_refused();
}

TEST_F(TlsClose, AWriteThatBeganBeforeTheStallHoldsOnlyItsKey) {
  start(encode({"SET", kKey, "old"}));
  EXPECT_TRUE(may_read());
  notify_close();
  EXPECT_EQ(write_later("another"), kGranted);
  EXPECT_EQ(write_later(kKey), kAtCall);
  EXPECT_TRUE(turn_until([&] { return !may_read(); }));
}

TEST_F(TlsClose, UnreadInputHoldsNoWriteAndGetsNoneRefused) {
  send(encode({"SET", "a", "own"}) + encode({"ECHO", std::string(56 * kKiB, 'x')}));
  EXPECT_EQ(write_later("a"), kGranted);
  later.reset();
  EXPECT_THAT(reply(), testing::StartsWith(kOk));
}

TEST_F(TlsClose, AConnectionThatIsNotBeingReadHoldsOnlyItsOwnKeys) {
  start(encode({"SET", kKey, "old"}));
  const std::string backlog = encode({"SET", kKey, std::string(8 * kKiB, 'x')});
  ASSERT_TRUE(turn_until([&] {
    while (write(backlog)) continue;
    return !may_read();
  }));
  EXPECT_EQ(write_later("another"), kGranted);
  EXPECT_EQ(write_later(kKey), kAtCall);
}

}  // namespace
}  // namespace tessera::gateway
