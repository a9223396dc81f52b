// The gateway behind a certificate, with Python's TLS as its client.
#include "gateway/in_process.h"

namespace tessera::gateway {
namespace {

class WithTls : public testing::Test {
 protected:
  std::string make_certificate(const std::string& name) const {
    const std::string file = dir.path() / name;
    EXPECT_EQ(support::run({"openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=" + name,
                            "-addext", "subjectAltName=IP:127.0.0.1", "-out", file + ".crt", "-keyout",
                            file + ".key"})
                  .code,
              0);
    return file;
  }

  const support::TempDir dir;
  const std::string own = make_certificate("own");
};

TEST_F(WithTls, ServesLargeLateAndHalfClosedClientsAndNoPlainOne) {
  const InProcess gateway(
      {.tls = std::make_shared<TlsIdentity>(own + ".crt", own + ".key"), .timeout_ms = 60'000});
  EXPECT_EQ(gateway.connect()("SET plain 1"), "");
  const support::Ran client = support::run(
      {"/usr/bin/python3", TESSERA_CLIENTS_DIR "/over_tls.py", std::to_string(gateway.port()), own + ".crt"});
  EXPECT_EQ(client.code, 0) << client.err;
  EXPECT_TRUE(support::eventually([&] { return gateway.metric("connections") == 0; }));
}

TEST_F(WithTls, AFaultyFileIsNamed) {
  const auto refuses = [](const std::string& certificate, const std::string& key, const std::string& words) {
    EXPECT_THAT([&] { TlsIdentity(certificate, key); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(words)));
  };
  refuses(own + ".pem", own + ".key", "own.pem': No such file");
  refuses(own + ".key", own + ".crt", "own.key");
  refuses(own + ".crt", make_certificate("other") + ".key", "other.key");
}

}  // namespace
}  // namespace tessera::gateway
