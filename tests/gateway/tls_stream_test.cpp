// A TLS stream by itself, with OpenSSL as its client. The test decides when the stream reads.
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "gateway/hello_gauge.h"
#include "gateway/in_process.h"
#include "gateway/tls.h"

namespace tessera::gateway {
namespace {

std::string contents_of(BIO* memory) {
  char* bytes = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(memory, &bytes));
  return {bytes, size};
}

class TlsReads : public testing::Test, StreamEvents {
 protected:
  void SetUp() override {
    const std::string file = dir.path() / "own";
    ASSERT_EQ(support::run({"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=own",
                            "-out", file + ".crt", "-keyout", file + ".key"})
                  .code,
              0);
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()), 0);
    client = net::Descriptor(ends[0]);
    stream = TlsIdentity(file + ".crt", file + ".key").adopt(loop, net::Descriptor(ends[1]), *this);
    SSL_set_fd(ssl.get(), client.get());
  }

  void shake_hands() {
    for (int flight = 0; flight < 3; ++flight) {
      SSL_connect(ssl.get());
      ASSERT_EQ(receive(), "");
    }
    ASSERT_TRUE(SSL_is_init_finished(ssl.get()));
  }

  void write(Bytes bytes) const {
    ASSERT_GT(SSL_write(ssl.get(), bytes.data(), static_cast<int>(bytes.size())), 0);
  }

  void write_raw(Bytes bytes) const {
    ASSERT_EQ(::write(client.get(), bytes.data(), bytes.size()), bytes.size());
  }

  std::string receive() const {
    std::array<char, 100> room{};
    const Transfer got = stream->receive(room);
    return got.error == StreamError::kNone ? std::string(room.data(), got.bytes) : "broken";
  }

  void on_readable() override {}
  void on_writable() override {}

  const support::TempDir dir;
  net::Loop loop;
  std::unique_ptr<TlsStream> stream;
  net::Descriptor client;
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  const std::unique_ptr<SSL, void (*)(SSL*)> ssl{SSL_new(context.get()), SSL_free};
};

TEST_F(TlsReads, LooksForAnEndLeaveTheInputAsItWasSent) {
  shake_hands();
  for (const Bytes piece : {"one ", "two ", "three"}) {
    write(piece);
    EXPECT_FALSE(stream->has_ended());
  }
  EXPECT_EQ(receive(), "one two three");
}

TEST_F(TlsReads, AReadEndsAmidRecordsThatHaveNoData) {
  shake_hands();
  BIO* const records = BIO_new(BIO_s_mem());
  SSL_set0_wbio(ssl.get(), records);
  for (int i = 0; i < 2000; ++i) {
    SSL_key_update(ssl.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_do_handshake(ssl.get());
  }
  write("behind them");
  write_raw(contents_of(records));

  EXPECT_EQ(receive(), "");
  EXPECT_TRUE(stream->was_cut_short());
  EXPECT_EQ(receive(), "behind them");
  EXPECT_FALSE(stream->was_cut_short());
}

std::string record(const std::string& content, char type = 22) {
  return std::string{type, 3, 1, 0, static_cast<char>(content.size())} + content;
}

std::string hello_header(size_t length) {
  return {1, static_cast<char>(length >> 16), static_cast<char>(length >> 8), static_cast<char>(length)};
}

TEST_F(TlsReads, ALongHelloIsRefusedByItsHeader) {
  write_raw(record(hello_header(131'000)));
  EXPECT_EQ(receive(), "broken");
}

TEST_F(TlsReads, ALongSecondHelloIsRefusedToo) {
  // The client's one key share is for X25519. Under another group's number, it makes the server ask again.
  BIO* const first = BIO_new(BIO_s_mem());
  SSL_set0_wbio(ssl.get(), first);
  SSL_set1_groups_list(ssl.get(), "X25519:P-256");
  SSL_connect(ssl.get());
  std::string hello = contents_of(first);
  hello.at(hello.find(Bytes("\0\x1d\0\x17", 4)) + 1) = '\x7f';
  hello.at(hello.find(Bytes("\0\x24\0\x1d\0\x20", 6)) + 3) = '\x7f';
  write_raw(hello);
  ASSERT_EQ(receive(), "");
  write_raw(record({1}, 20) + record(hello_header(131'000)));
  EXPECT_EQ(receive(), "broken");
}

TEST(HelloGauge, FindsTheLengthAcrossRecords) {
  for (const size_t length : {HelloGauge::kMostBytes, HelloGauge::kMostBytes + 1}) {
    std::string records = record(hello_header(3) + "\xff\xff\xff") + record("\xff\xff\xff\xff", 20);
    for (const char byte : hello_header(length)) records += record({byte});
    EXPECT_EQ(HelloGauge().admits(records), length == HelloGauge::kMostBytes);
  }
}

}  // namespace
}  // namespace tessera::gateway
