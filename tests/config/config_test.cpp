#include "config/config.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "format/vote_only.h"
#include "support/process.h"

namespace tessera {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr const char* kLeast = "secret_file = 's'\n[[server]]\naddress = 'a:1'\n";
constexpr const char* kEdited = "secret_file = 's'\n[[server]]\naddress = 'b:2'\n";

std::string error_of(const std::string& text) {
  std::string error;
  EXPECT_FALSE(parse_config(text, "f.toml", error));
  return error;
}

TEST(Config, APipeIsReadOnlyOnce) {
  const support::TempDir dir;
  const std::filesystem::path pipe = dir.path() / "c.toml";
  support::write_file(dir.path() / "s", "open sesame");
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  const auto hand_over = [&](const char* text) { std::ofstream(pipe) << text; };
  const std::jthread once(hand_over, kLeast);
  std::string error;
  const Config config = load_config(pipe, error).value_or(Config{});
  ASSERT_THAT(config.client.servers, ElementsAre("a:1")) << error;

  auto again = std::async(std::launch::async, config.client.reread_servers);
  if (again.wait_for(10s) == std::future_status::timeout) hand_over(kEdited);
  EXPECT_THAT(again.get(), ElementsAre("a:1"));
}

TEST(Config, APipeIsToldFromARegularFileWithoutBeingOpened) {
  for (const std::string pipe : {"c.toml", "s", "neither"}) {
    const support::TempDir dir;
    support::write_file(dir.path() / "c.toml", kLeast);
    support::write_file(dir.path() / "s", "open sesame");
    std::filesystem::remove(dir.path() / pipe);
    ASSERT_EQ(::mkfifo((dir.path() / pipe).c_str(), 0600), 0);
    EXPECT_EQ(is_in_regular_files(dir.path() / "c.toml"), pipe == "neither") << pipe;
  }
}

// A lease makes every open of the file wait.
TEST(Config, AFileThatHangsHoldsUpNoCallerAndIsReadInTheEnd) {
  const support::TempDir dir;
  const std::filesystem::path file = dir.path() / "c.toml";
  support::write_file(dir.path() / "s", "open sesame");
  support::write_file(file, kLeast);
  std::string error;
  const auto reread = load_config(file, error).value_or(Config{}).client.reread_servers;
  ASSERT_TRUE(reread) << error;
  support::write_file(file, kEdited);
  std::signal(SIGIO, SIG_IGN);
  const int held = ::open(file.c_str(), O_RDWR | O_CLOEXEC);
  if (::fcntl(held, F_SETLEASE, F_WRLCK) != 0) GTEST_SKIP() << "this file system has no leases";
  EXPECT_THAT(reread(), ElementsAre("a:1"));
  ::close(held);
  EXPECT_TRUE(support::eventually([&] { return reread() == std::vector<std::string>{"b:2"}; }));
  std::filesystem::remove(file);
  EXPECT_THAT(reread(), ElementsAre("b:2"));
}

TEST(Config, SeveralThreadsMayReadTheServersAgain) {
  const support::TempDir dir;
  support::write_file(dir.path() / "s", "open sesame");
  support::write_file(dir.path() / "c.toml", kLeast);
  std::string error;
  const auto reread = load_config(dir.path() / "c.toml", error).value_or(Config{}).client.reread_servers;
  ASSERT_TRUE(reread) << error;
  const auto read_often = [&] {
    for (int i = 0; i < 200; ++i) EXPECT_THAT(reread(), ElementsAre("a:1"));
  };
  const std::jthread one(read_often);
  const std::jthread another(read_often);
  read_often();
}

TEST(Config, ReadsEveryKeyAndTheSecretBesideTheFile) {
  const support::TempDir dir;
  support::write_file(dir.path() / "s", " open sesame\r\n");
  support::write_file(dir.path() / "c.toml",
                      "\xef\xbb\xbfsecret_file = 's'\r\n"
                      R"(
etcd = ["http://e1:2379", "[::1]:2379"]
etcd_prefix = "eu/"
[[server]]
address = "m1:7400"
[[server]]
address = "m2:7400"
rack = "r2"
group = 1
[client]
timeout_ms = 1
connect_timeout_ms = 2
silence_ms = 3
value_cache_bytes = 4
index_copy_bytes = 5
remembered_keys = 64
max_in_flight = 6
max_in_flight_bytes = 70_000_000
)");
  std::string error;
  const Config config = load_config(dir.path() / "c.toml", error).value_or(Config{});
  ASSERT_EQ(error, "");
  EXPECT_THAT(config.client.secret.values(), ElementsAre("open sesame"));
  EXPECT_THAT(config.etcd, ElementsAre("e1:2379", "[::1]:2379"));
  EXPECT_EQ(config.etcd_prefix, "eu/");
  EXPECT_THAT(config.client.servers, ElementsAre("m1:7400", "m2:7400"));
  EXPECT_EQ(config.servers[1].rack, "r2");
  EXPECT_EQ(config.servers[1].group, 1);
  EXPECT_EQ(config.client.timeout, 1ms);
  EXPECT_EQ(config.client.connect_timeout, 2ms);
  EXPECT_EQ(config.client.silence, 3ms);
  EXPECT_EQ(config.client.value_cache_bytes, 4);
  EXPECT_EQ(config.client.remembered_keys, 64);
  EXPECT_EQ(config.client.max_in_flight, 6);
  EXPECT_EQ(config.client.max_in_flight_bytes, 70'000'000);
}

TEST(Config, ErrorsNameTheFileTheLineAndTheCause) {
  const std::string least = kLeast;
  EXPECT_THAT(error_of(least + "rak = 'x'"), HasSubstr("f.toml:4: unknown key 'rak'"));
  EXPECT_THAT(error_of("\nsecret = 1\n" + least), HasSubstr("f.toml:2: unknown key 'secret'"));
  EXPECT_THAT(error_of(least + "voter = 'yes'"), HasSubstr("f.toml:4: 'voter' must be true or false"));
  EXPECT_THAT(error_of(least + "group = -1"), HasSubstr("f.toml:4: 'group' must be an integer from 0"));
  EXPECT_THAT(error_of(least + "rack = \"a\\nb\""), HasSubstr("no control characters"));
  EXPECT_THAT(error_of(least + "[[server]]\naddress = 'a:1'"),
              HasSubstr("f.toml:4: server a:1 is listed twice"));
  EXPECT_THAT(error_of(least + "[[server]]"), HasSubstr("f.toml:4: this [[server]] has no address"));
  EXPECT_THAT(error_of(least + "[client]\ntimeout_ms = '1s'"), HasSubstr("f.toml:5: 'timeout_ms' must be"));
  EXPECT_THAT(error_of(least + "[client]\nremembered_keys = 100"), HasSubstr("a power of two"));
  EXPECT_THAT(error_of("etcd = ['ftp://e:1']\n" + least),
              HasSubstr("f.toml:1: 'etcd' must be \"host:port\""));
  EXPECT_THAT(error_of(least + "rack = "), HasSubstr("f.toml:4: "));
  EXPECT_EQ(error_of("secret_file = 's'"), "f.toml: there is no [[server]]");
  EXPECT_EQ(error_of(""), "f.toml: secret_file is missing");
}

TEST(Config, RefusesKeysThatItDoesNotKnowOrThatAreInTheWrongTable) {
  const std::string least = kLeast;
  std::string error;
  for (const char* mistake :
       {"encryption = 'always'", "adress = 'a:1'", "zone = 'b'", "[client]\ntimeout = 1", "[clients]"})
    EXPECT_FALSE(parse_config(least + mistake, "f", error)) << mistake;
}

TEST(Config, SaysWhenToEncrypt) {
  const support::TempDir dir;
  support::write_file(dir.path() / "s", "open sesame");
  const auto setting = [&](const std::string& line) -> std::optional<Encryption> {
    support::write_file(dir.path() / "f.toml", line + "\n" + kLeast);
    std::string error;
    const std::optional<Config> config = load_config(dir.path() / "f.toml", error);
    return config ? std::optional(config->client.secret.encryption) : std::nullopt;
  };
  EXPECT_EQ(setting(""), Encryption::kAuto);
  EXPECT_EQ(setting("encryption = 'always'"), Encryption::kAlways);
  EXPECT_EQ(setting("encryption = 'trusted-network'"), Encryption::kTrustedNetwork);
  EXPECT_EQ(setting("encryption = false"), std::nullopt);
}

TEST(Config, RefusesWhatTheTomlLibraryTakesToBeImpossible) {
  for (const char* text : {"rack = Zürich", "Zürich = 1", "[!]", "[[[", "a = [}"}) {
    EXPECT_THAT(error_of(text), HasSubstr("f.toml:1: ")) << text;
  }
}

TEST(Config, RefusesAKeyDeepEnoughToOverflowTheStack) {
  std::string key = "a";
  for (int part = 0; part < 100'000; ++part) key += ".a";
  EXPECT_THAT(error_of(key + " = 1"), HasSubstr("dots"));
}

TEST(Config, SaysWhichFileItCannotUse) {
  const support::TempDir dir;
  const std::string path = dir.path() / "c.toml";
  std::string error;
  EXPECT_FALSE(load_config(path, error));
  EXPECT_THAT(error, HasSubstr("c.toml: No such file"));
  EXPECT_FALSE(load_config(dir.path(), error));
  EXPECT_THAT(error, HasSubstr("Is a directory"));
  support::write_file(path, std::string(kMiB, '\n'));
  EXPECT_FALSE(load_config(path, error));
  EXPECT_THAT(error, HasSubstr("larger than 256 KiB"));
  support::write_file(path, kLeast);
  EXPECT_FALSE(load_config(path, error));
  EXPECT_THAT(error, HasSubstr("/s: No such file"));
  support::write_file(dir.path() / "s", " \n");
  EXPECT_FALSE(load_config(path, error));
  EXPECT_THAT(error, HasSubstr("/s is empty"));
}

TEST(Config, ReadsBackWhatItWrites) {
  Config config;
  config.secret_file = "a \"b\\";
  config.etcd = {"e:1"};
  config.servers = {
      {.address = "a:1"}, {.address = "b:2", .rack = "Zürich 1", .group = 3}, as_voter({.address = "c:3"})};
  std::string error;
  const Config again = parse_config(format_config(config), "f", error).value_or(Config{});
  ASSERT_EQ(error, "");
  EXPECT_EQ(again.secret_file, config.secret_file);
  EXPECT_EQ(again.etcd, config.etcd);
  EXPECT_EQ(again.servers[1].rack, "Zürich 1");
  EXPECT_EQ(again.servers[1].group, 3);
  EXPECT_FALSE(only_votes(again.servers[1]));
  EXPECT_TRUE(only_votes(again.servers[2]));
}

TEST(Config, KnowsAnAddress) {
  for (const char* good : {"a:1", "10.0.0.1:65535", "mem-1.eu:7400", "[::1]:7400"}) {
    EXPECT_TRUE(is_address(good)) << good;
  }
  for (const char* bad : {"", "a", ":1", "a:", "a:0", "a:01", "a:65536", "a:1 ", "a b:1", "::1:1", "[]:1"}) {
    EXPECT_FALSE(is_address(bad)) << bad;
  }
}

}  // namespace
}  // namespace tessera
