// Whether a write on another thread waits for a TLS client that sends only a close_notify. The test turns the
// connection's loop itself, so that thread is stalled just where the test says.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>

#include <linux/sockios.h>

#include "gateway/connection.h"
#include "gateway/execute/courier.h"
#include "gateway/in_process.h"
#include "net/resolver.h"

namespace tessera::gateway {
namespace {

class TlsClose : public testing::Test {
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
    shared.closes.watch(accepted.get(), 1, CloseWatch::Sign::kAnyInput);
    connection.emplace(loop, std::move(accepted), backend, interpreter, shared, 1, caught_up_at,
                       [this] { connection.reset(); });
    SSL_set_fd(ssl.get(), client.get());
    ASSERT_TRUE(turn_until([&] { return SSL_connect(ssl.get()) == 1; }));
    // Otherwise it would depend on the clock whether the guard lets a closed connection's write begin.
    start(encode({"CLIENT", "NO-RESEND", "ON"}));
  }

  void TearDown() override {
    release_the_store();
    const linger reset{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(client.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    client = net::Descriptor();
    EXPECT_TRUE(turn_until([&] { return !connection; }));
    EXPECT_TRUE(next_write().take());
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

  // Of another connection.
  Turn& next_write() {
    later.emplace(backend, shared, 2);
    later->note_arrival();
    return *later;
  }

  static bool passes(Turn& turn, Bytes key) {
    return turn.admit(true, Time::max(), [&] { return UnsettledKeys::Keys{UnsettledKeys::key_of(key)}; }) ==
           Turn::Admission::kGranted;
  }

  // Only a client that may have left makes reads wait. A slow write does not.
  void expect_to_wait_only_for_the_key(Turn& turn) {
    ASSERT_TRUE(turn_until([&] { return turn.take(); }));
    EXPECT_FALSE(passes(turn, kKey));
    EXPECT_FALSE(shared.unsettled.admit(UnsettledKeys::Keys{UnsettledKeys::key_of(kKey)}, {2, *turn.time()}));
    EXPECT_TRUE(passes(turn, "another"));
  }

  const support::TempDir dir;
  net::Loop loop;
  Shared shared{with_certificate(dir.path() / "own")};
  Courier courier{loop, shared.couriers, shared.memory};
  Interpreter interpreter{shared.memory};
  const Time caught_up_at;
  Backend backend{loop, Client(), courier};
  std::optional<Connection> connection;
  std::optional<Turn> later;
  net::Descriptor client{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, void (*)(SSL*)> ssl{SSL_new(context.get()), SSL_free};
};

TEST_F(TlsClose, AWriteWaitsForOneThatLiesUnreadBeforeAClose) {
  send(encode({"SET", kKey, "old"}));
  notify_close();
  Turn& turn = next_write();
  ASSERT_FALSE(passes(turn, kKey));
  expect_to_wait_only_for_the_key(turn);
}

TEST_F(TlsClose, AWriteWaitsForOneThatBeganBeforeTheStall) {
  start(encode({"SET", kKey, "old"}));
  notify_close();
  Turn& turn = next_write();
  ASSERT_FALSE(turn.take());
  expect_to_wait_only_for_the_key(turn);
}

TEST_F(TlsClose, AWriteWaitsForACloseThatHasLeftTheKernelButHoldsNoKeyYet) {
  send(encode({"SET", kKey, "old"}));
  notify_close();
  ASSERT_TRUE(loop.hear());
  Turn& turn = next_write();
  ASSERT_FALSE(passes(turn, kKey));
  expect_to_wait_only_for_the_key(turn);
}

TEST_F(TlsClose, AWriteWaitsForOneThatTakesSeveralReads) {
  send(encode({"SET", kKey, std::string(20 * kKiB, 'x')}));
  notify_close();
  Turn& turn = next_write();
  ASSERT_FALSE(turn.take());
  expect_to_wait_only_for_the_key(turn);
}

TEST_F(TlsClose, OtherInputHoldsAWriteOnlyUntilItIsRead) {
  for (int round = 0; round < 3; ++round) {
    send(encode({"PING"}));
    Turn& turn = next_write();
    ASSERT_FALSE(turn.take());
    ASSERT_TRUE(loop.hear());
    ASSERT_TRUE(passes(turn, kKey));
  }
}

TEST_F(TlsClose, AConnectionThatIsNotBeingReadHoldsOnlyItsOwnKeys) {
  start(encode({"SET", kKey, "old"}));
  const std::string backlog = encode({"SET", kKey, std::string(8 * kKiB, 'x')});
  ASSERT_TRUE(turn_until([&] {
    while (write(backlog)) continue;
    return next_write().take() &&
           !shared.unsettled.admit(UnsettledKeys::Keys{UnsettledKeys::key_of(kKey)}, {2, loop.now()});
  }));
  expect_to_wait_only_for_the_key(next_write());
}

// Here the test plays the connection's thread, and each byte stands for a record.
class TlsInput : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
    socket = net::Descriptor(ends[0]);
    client = net::Descriptor(ends[1]);
    closes.watch(socket.get(), 1, CloseWatch::Sign::kAnyInput);
    own.emplace(closes, socket.get(), 1);
  }

  void send() const { ASSERT_EQ(::write(client.get(), "x", 1), 1); }

  void read() {
    own->before_decrypting();
    char record = 0;
    ASSERT_EQ(::read(socket.get(), &record, 1), 1);
    ++bytes;
  }

  bool has_seen(CloseWatch::Closes look) const { return closes.have_others_seen(look, 2); }

  CloseWatch closes;
  net::Descriptor socket;
  net::Descriptor client;
  std::optional<CloseWatch::Own> own;
  uint64_t bytes = 0;
};

TEST_F(TlsInput, AReadDoesNotVouchForWhatCameBehindIt) {
  send();
  const CloseWatch::Closes before = closes.look();
  read();
  send();
  const CloseWatch::Closes behind = closes.look();
  own->note_still_open(bytes, true);
  EXPECT_TRUE(has_seen(before));
  EXPECT_FALSE(has_seen(behind));
  read();
  own->note_still_open(bytes, true);
  EXPECT_TRUE(has_seen(behind));
}

TEST_F(TlsInput, NobodyWaitsForAClientToPause) {
  for (int i = 0; i < 3; ++i) send();
  const CloseWatch::Closes look = closes.look();
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(has_seen(look));
    read();
    own->note_still_open(bytes, false);
    send();
  }
  EXPECT_TRUE(has_seen(look));
}

TEST_F(TlsInput, InputCountsAgainOnceABlindConnectionReads) {
  send();
  own->go_blind();
  EXPECT_TRUE(has_seen(closes.look()));
  read();
  own->note_still_open(bytes, true);
  EXPECT_FALSE(own->is_blind());
  send();
  EXPECT_FALSE(has_seen(closes.look()));
}

TEST_F(TlsInput, ABlindConnectionStillShowsTheEndOfItsStream) {
  own->go_blind();
  ::shutdown(client.get(), SHUT_WR);
  EXPECT_FALSE(has_seen(closes.look()));
}

TEST_F(TlsInput, NobodyWaitsForAReadAfterTheCloseWasSeen) {
  send();
  own->forget();
  read();
  EXPECT_TRUE(has_seen(closes.look()));
}

}  // namespace
}  // namespace tessera::gateway
