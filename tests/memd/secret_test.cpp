// A server and a caller on different machines, each at any step of a change of secret.
#include <gtest/gtest.h>

#include <thread>

#include "memd/running_server.h"
#include "net/secret_file.h"

namespace tessera::memserver {
namespace {

constexpr const char* kNext = "the secret that comes after it";

class ChangeOfSecret : public testing::Test {
 protected:
  ChangeOfSecret() { support::write_file(own_file, RunningServer::kSecret); }

  static void add_next(const std::string& file) { support::write_file(file + ".next", kNext); }
  static void promote(const std::string& file) { std::filesystem::rename(file + ".next", file); }

  // Waits until a new connection shows that both sides have read their files. Each try must be admitted.
  void expect_known(size_t own_values, uint32_t known_secrets, const std::string& first) {
    EXPECT_TRUE(support::eventually([&] {
      const Secret::Values before = secret().values();
      Caller caller(loop, server.address(), secret());
      caller.ping();
      EXPECT_NE(caller.link().fault(), LinkFault::kWrongSecret);
      return before.size() == own_values && before.front() == first &&
             caller.link().welcome().known_secrets == known_secrets;
    }));
  }

  const Secret& secret() {
    if (!secret_) {
      secret_ = net::follow_secret_file(own_file);
      secret_->encryption = Encryption::kAlways;
    }
    return *secret_;
  }

  RunningServer server;
  support::TempDir dir;
  std::string own_file = dir.path() / "secret";
  net::Loop loop;

 private:
  std::optional<Secret> secret_;
};

TEST_F(ChangeOfSecret, WorksIfTheServerGoesFirst) {
  add_next(server.secret_file());
  expect_known(1, 0b01, RunningServer::kSecret);
  Caller stale(loop, server.address());
  ASSERT_TRUE(stale.ping());
  add_next(own_file);
  expect_known(2, 0b11, RunningServer::kSecret);
  Caller ready(loop, server.address(), secret());
  ASSERT_TRUE(ready.ping());

  promote(server.secret_file());
  expect_known(2, 0b10, RunningServer::kSecret);
  EXPECT_TRUE(support::eventually([&] { return !stale.ping(); }));
  EXPECT_TRUE(ready.ping());
  promote(own_file);
  expect_known(1, 0b01, kNext);
}

TEST_F(ChangeOfSecret, WorksIfTheCallerGoesFirst) {
  add_next(own_file);
  expect_known(2, 0b01, RunningServer::kSecret);
  add_next(server.secret_file());
  expect_known(2, 0b11, RunningServer::kSecret);
  promote(own_file);
  expect_known(1, 0b01, kNext);
}

TEST_F(ChangeOfSecret, IsNotStartedByAFileThatIsMissingOrHalfWritten) {
  const Secret& followed = secret();
  for (const bool missing : {false, true}) {
    support::write_file(own_file + ".next", "half");
    support::write_file(own_file, "");
    if (missing) std::filesystem::remove(own_file);
    std::this_thread::sleep_for(net::kSecretRereadInterval);
    EXPECT_EQ(followed.values(), Secret::Values{RunningServer::kSecret});
  }
}

}  // namespace
}  // namespace tessera::memserver
