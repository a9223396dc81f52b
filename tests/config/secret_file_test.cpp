#include "net/secret_file.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/process.h"

namespace tessera::net {
namespace {

TEST(SecretFile, OnlyALastLineOfItsOwnAddsASecret) {
  EXPECT_EQ(parse_secrets("two lines\nof base64"), Secret::Values{"two lines\nof base64"});
  EXPECT_EQ(parse_secrets("I accept these sixteen bytes"), Secret::Values{"I accept these sixteen bytes"});
  EXPECT_EQ(parse_secrets("a\nb\r\n\naccept  these sixteen bytes"),
            Secret::Values({"a\nb", "these sixteen bytes"}));
  for (const char* text : {"accept these sixteen bytes", "a\naccept", "a\naccept few",
                           "a\naccept these sixteen bytes\naccept sixteen more bytes"})
    EXPECT_THROW(parse_secrets(text), std::runtime_error) << text;
}

TEST(SecretFile, IsFollowedUnlessItIsHalfWritten) {
  const support::TempDir dir;
  const std::string file = dir.path() / "secret";
  support::write_file(file, "the first of the secrets");
  const Secret secret = follow_own_secret(file);
  support::write_file(file, "the second");
  std::this_thread::sleep_for(std::chrono::milliseconds(600));
  EXPECT_EQ(secret.values(), Secret::Values{"the first of the secrets"});
  support::write_file(file, "the second of the secrets");
  EXPECT_TRUE(support::eventually([&] { return secret.values().front() == "the second of the secrets"; }));
}

}  // namespace
}  // namespace tessera::net
