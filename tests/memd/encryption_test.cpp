// What a program that lacks the secret can do between a real caller and a real server.
#include <gtest/gtest.h>

#include "memd/running_server.h"
#include "memserver/fake_wire.h"

namespace tessera::memserver {
namespace {

constexpr Bytes kValue = "ann's login token";

// Listens on a port of its own, and passes one connection on to a server.
class Relay {
 public:
  struct End final : StreamEvents {
    void send(Bytes bytes) {
      unsent += bytes;
      on_writable();
    }
    void on_writable() override {
      const Bytes piece = unsent;
      if (stream) unsent.erase(0, stream->send({&piece, 1}).bytes);
    }
    void on_readable() override {
      std::string bytes(64 * kKiB, '\0');
      const Transfer got = stream->receive(bytes);
      if (got.error != StreamError::kNone) {
        other->stream.reset();
        return stream.reset();
      }
      bytes.resize(got.bytes);
      heard += bytes;
      alter(bytes);
      other->send(bytes);
    }

    std::unique_ptr<Stream> stream;
    End* other = nullptr;
    std::string unsent;
    std::string heard;
    std::function<void(std::string&)> alter = [](std::string& /*bytes*/) {};
  };

  Relay(net::Loop& loop, const std::string& target)
      : listener_(loop.listen("127.0.0.1:0", [this, &loop, target](const net::OpenStream& open) {
          caller.stream = open(caller);
          server.stream = loop.connect(target, server);
        })) {
    caller.other = &server;
    server.other = &caller;
  }

  std::string address() const { return "127.0.0.1:" + std::to_string(listener_->port()); }

  End caller;
  End server;

 private:
  std::unique_ptr<net::Listener> listener_;
};

Secret secret_with(Encryption encryption) {
  Secret secret(RunningServer::kSecret);
  secret.encryption = encryption;
  return secret;
}

class Encrypting : public testing::TestWithParam<Encryption> {
 protected:
  RunningServer server;
  net::Loop loop;
  Relay relay{loop, server.address()};
  Caller direct{loop, server.address(), secret_with(GetParam())};
  Caller relayed{loop, relay.address(), secret_with(GetParam())};
};

TEST_P(Encrypting, LeavesLoopbackPlainUnlessToldOtherwise) {
  ASSERT_TRUE(direct.ping());
  EXPECT_EQ(direct.link().welcome().encrypted, GetParam() == Encryption::kAlways ? 1 : 0);
}

TEST_P(Encrypting, TellsWhetherTheKernelSeesTheWholePath) {
  ASSERT_TRUE(direct.ping() && relayed.ping());
  EXPECT_EQ(direct.link().welcome().direct, 1);
  EXPECT_EQ(relayed.link().welcome().direct, 0);
}

TEST_P(Encrypting, WorksThroughARelayThatLearnsNothing) {
  std::string data;
  for (int i = 0; data.size() < 8 * kMiB; ++i) data += std::string(kValue) + std::to_string(i);
  ASSERT_TRUE(relayed.write(0, data));
  EXPECT_TRUE(relayed.read(0, data.size()) == data);
  EXPECT_TRUE(direct.read(0, data.size()) == data);
  EXPECT_GT(relay.server.heard.size(), data.size());
  EXPECT_EQ((relay.caller.heard + relay.server.heard).find(kValue), std::string::npos);
}

// The relay stands where a dead server did, and uses a caller's proof to speak to a live one.
TEST_P(Encrypting, MakesAProofWorthlessOnAnotherConnection) {
  ASSERT_TRUE(direct.write(0, kValue));
  relay.caller.alter = [&](std::string& bytes) {
    if (relay.caller.heard.size() > sizeof(wire::Proof)) bytes = write_verb(32, "forged") + read_verb(0, 64);
  };
  EXPECT_FALSE(relayed.ping());
  EXPECT_GE(relay.server.heard.size(), sizeof(wire::Greeting) + sizeof(wire::Welcome));
  EXPECT_EQ(relay.server.heard.find(kValue), std::string::npos);
  EXPECT_EQ(direct.read(32, 6), std::string(6, 0));
}

TEST_P(Encrypting, CannotBeTurnedOffOnTheWay) {
  relay.server.alter = [&](std::string& bytes) {
    if (bytes.size() == sizeof(wire::Welcome)) bytes[offsetof(wire::Welcome, encrypted)] = 0;
  };
  EXPECT_FALSE(relayed.write(0, kValue));
  EXPECT_EQ(relayed.link().fault(), LinkFault::kWrongSecret);
  EXPECT_EQ(relay.caller.heard.size(), sizeof(wire::Proof));
}

TEST_P(Encrypting, AppliesNoChangedByte) {
  ASSERT_TRUE(relayed.ping());
  relay.caller.alter = [](std::string& bytes) { bytes[bytes.size() / 2] ^= 1; };
  EXPECT_FALSE(relayed.write(0, kValue));
  EXPECT_EQ(direct.read(0, 64), std::string(64, '\0'));
}

TEST_P(Encrypting, KeepsTheNoticeOfACutExact) {
  ASSERT_TRUE(relayed.ping());
  const uint64_t place = relayed.link().verbs_queued();
  ASSERT_TRUE(
      direct.round([&](Round& round, Link& link) { round.cut(link, relayed.link().welcome().connection); }));
  while (!relayed.link().failed()) loop.turn();
  EXPECT_TRUE(relayed.link().cut_before(place));
}

std::string name_of(const testing::TestParamInfo<Encryption>& test) {
  return std::array{"Auto", "Always", "TrustedNetwork"}.at(test.index);
}

INSTANTIATE_TEST_SUITE_P(WithEachSetting, Encrypting,
                         testing::Values(Encryption::kAuto, Encryption::kAlways, Encryption::kTrustedNetwork),
                         name_of);

// A direct connection between two machines, which has received a greeting.
struct NetworkStream final : Stream {
  Transfer send(std::span<const Bytes> pieces) override {
    proof = load<wire::Proof>(pieces.front().data());
    return {.bytes = sizeof proof};
  }
  Transfer receive(MutableBytes into) override {
    return {bytes_of(wire::Greeting{}).copy(into.data(), into.size())};
  }
  Path path(Side /*side*/) const override { return {.name = "two machines"}; }
  void encrypt(Side /*side*/, Bytes /*key*/) override {}
  void set_reading(bool /*reading*/) override {}

  wire::Proof proof;
};

TEST(Handshake, OffersPlainTrafficBetweenMachinesOnlyOnATrustedNetwork) {
  net::Loop loop;
  for (const Encryption setting : {Secret().encryption, Encryption::kAlways, Encryption::kTrustedNetwork}) {
    const Secret secret = secret_with(setting);
    std::unique_ptr<Stream> stream = std::make_unique<NetworkStream>();
    Handshake(loop, secret, 0, false).advance(stream);
    EXPECT_EQ(static_cast<NetworkStream&>(*stream).proof.wants_encryption,
              setting == Encryption::kTrustedNetwork ? 0 : 1);
  }
}

}  // namespace
}  // namespace tessera::memserver
