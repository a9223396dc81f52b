#include <gtest/gtest.h>

#include "memserver/fake_wire.h"
#include "memserver/session.h"

namespace tessera::memserver {
namespace {

using wire::Admission;
using wire::Reply;
using wire::Verb;

constexpr size_t kRegionBytes = 4 * kMiB;
constexpr size_t kTurnBytes = 256 * kKiB;

std::string word(char fill) { return std::string(kWordBytes, fill); }

bool no_word_is_torn(Bytes bytes, uint64_t offset) {
  for (size_t i = 1; i < bytes.size(); ++i) {
    if ((offset + i) % kWordBytes != 0 && bytes[i] != bytes[i - 1]) return false;
  }
  return true;
}

class MemoryServer : public testing::Test {
 protected:
  FakeWire net{kRegionBytes, kTurnBytes};
  Peer& ann = net.admit();
  Peer& bo = net.admit();
};

TEST_F(MemoryServer, ProvesItselfAndDescribesTheConnection) {
  Peer& peer = net.dial();
  const std::string greeting = peer.take();
  const wire::Proof proof = proof_for(greeting, kSecret);
  for (const char byte : bytes_of(proof)) peer.received = net.exchange(peer, {&byte, 1});
  ASSERT_EQ(peer.received.size(), sizeof(wire::Welcome));
  const auto welcome = load<wire::Welcome>(peer.received.data());
  EXPECT_EQ(welcome.admission, Admission::kAdmitted);
  EXPECT_EQ(welcome.incarnation, net.server().incarnation());
  EXPECT_EQ(welcome.connection, 3);
  EXPECT_EQ(welcome.region_bytes, kRegionBytes);
  EXPECT_EQ(welcome.wall_ms, net.wall_ms());
  EXPECT_EQ(
      welcome.mac,
      wire::Derivation(kSecret, load<wire::Greeting>(greeting.data()).nonce, proof).welcome_mac(welcome));
  EXPECT_EQ(welcome.encrypted, 0);
  EXPECT_EQ(peer.traffic_key, "");
}

TEST_F(MemoryServer, TakesNoPlainVerbAfterAProofForAnotherPath) {
  Peer& peer = net.dial();
  const std::string greeting = peer.take();
  const wire::Proof proof = proof_for(greeting, kSecret, {.name = "to a relay"});
  const std::string reply = net.exchange(peer, std::string(bytes_of(proof)) + write_verb(0, "x"));
  ASSERT_EQ(reply.size(), sizeof(wire::Welcome));
  EXPECT_EQ(load<wire::Welcome>(reply.data()).encrypted, 1);
  EXPECT_EQ(
      peer.traffic_key,
      bytes_of(wire::Derivation(kSecret, load<wire::Greeting>(greeting.data()).nonce, proof).traffic_key()));
  EXPECT_EQ(net.region()[0], 0);
}

TEST_F(MemoryServer, RefusesAProofWhosePathWasChanged) {
  Peer& peer = net.dial();
  wire::Proof proof = proof_for(peer.take(), kSecret, {.name = "to a relay"});
  proof.path = wire::digest_of(fake_path());
  EXPECT_EQ(net.exchange(peer, bytes_of(proof)),
            bytes_of(wire::Welcome{.admission = Admission::kWrongSecret}));
}

TEST_F(MemoryServer, AppliesAndTellsNothingAfterAWrongSecret) {
  Peer& peer = net.dial();
  const wire::Proof proof = proof_for(peer.take(), "a guess");
  EXPECT_EQ(net.exchange(peer, std::string(bytes_of(proof)) + write_verb(0, "x")),
            bytes_of(wire::Welcome{.admission = Admission::kWrongSecret}));
  EXPECT_TRUE(peer.closed());
  EXPECT_EQ(net.region()[0], 0);
}

TEST_F(MemoryServer, RefusesAnotherConnectionsProof) {
  const wire::Proof proof = proof_for(net.dial().take(), kSecret);
  Peer& peer = net.dial();
  peer.take();
  EXPECT_EQ(net.exchange(peer, bytes_of(proof)),
            bytes_of(wire::Welcome{.admission = Admission::kWrongSecret}));
}

TEST_F(MemoryServer, RefusesAnotherVersionFromItsFirstBytes) {
  Peer& peer = net.dial();
  peer.take();
  const wire::Proof proof{.version = wire::kVersion + 1};
  EXPECT_EQ(net.exchange(peer, bytes_of(proof).substr(0, 8)),
            bytes_of(wire::Welcome{.admission = Admission::kWrongVersion}));
  EXPECT_TRUE(peer.closed());
}

TEST_F(MemoryServer, DropsOnlyUnprovenPeersAtTheDeadline) {
  Peer& slow = net.dial();
  net.pass(kHandshakeLimit - 1ms);
  net.exchange(slow, "T");
  EXPECT_FALSE(slow.closed());
  net.pass(1ms);
  EXPECT_TRUE(slow.closed());
  EXPECT_FALSE(ann.closed());
}

TEST_F(MemoryServer, TellsEachNewPeerItsLoad) {
  const wire::Load before = net.admit().welcome.load;
  net.exchange(ann, read_verb(0, 100) + write_verb(0, "abc"));
  const wire::Load after = net.admit().welcome.load;
  EXPECT_EQ(after.connections, 4);
  EXPECT_EQ(after.verbs - before.verbs, 2);
  EXPECT_EQ(after.bytes_received - before.bytes_received, 12 + 15 + sizeof(wire::Proof));
  EXPECT_EQ(after.bytes_sent - before.bytes_sent, 101 + 1 + sizeof(wire::Welcome) + sizeof(wire::Greeting));
}

TEST_F(MemoryServer, RunsVerbsInOrder) {
  EXPECT_EQ(
      net.exchange(ann, read_verb(32, 16) + write_verb(32, word('a')) + cas_verb(32, word('x'), word('y')) +
                            cas_verb(32, word('a'), word('b')) + read_verb(47, 1) +
                            read_verb(kRegionBytes, 0) + write_verb(kRegionBytes, "")),
      ok(word(0)) + ok() + ok(word('a')) + ok(word('a')) + ok("b") + ok() + ok());
}

TEST_F(MemoryServer, ServesAMessageWithOneReceiveAndOneSend) {
  std::string message;
  for (uint64_t i = 0; i < 150; ++i) {
    message += read_verb(i * 4096, 256) + read_verb(i * 8192, 1200) +
               write_verb(i * 2048, std::string(1200, 'w')) + cas_verb(i * 16, word(0), word(1));
  }
  ann.receives = ann.sends = 0;
  EXPECT_EQ(net.exchange(ann, message).size(), 150 * (257 + 1201 + 1 + 17));
  EXPECT_EQ(ann.receives, 1);
  EXPECT_EQ(ann.sends, 1);
}

TEST_F(MemoryServer, ABadVerbEndsItsOwnConnectionOnly) {
  const std::pair<std::string, Reply> cases[] = {
      {verb(Verb{0}, 0, 0), Reply::kMalformed},
      {verb(Verb{5}, 0, 0), Reply::kMalformed},
      {verb(Verb::kCas, 0, 8), Reply::kMalformed},
      {verb(Verb::kCut, bo.welcome.connection, 1), Reply::kMalformed},
      {cas_verb(8, word(0), word(1)), Reply::kMalformed},
      {cas_verb(kRegionBytes, word(0), word(1)), Reply::kOutOfRange},
      {write_verb(kRegionBytes - 1, "xy"), Reply::kOutOfRange},
      {read_verb(0, UINT32_MAX), Reply::kOutOfRange},
      {read_verb(low_bits(UINT64_MAX, 56), 2), Reply::kOutOfRange},
  };
  for (const auto& [bad, reply] : cases) {
    Peer& peer = net.admit();
    EXPECT_EQ(net.exchange(peer, read_verb(0, 0) + bad + write_verb(0, "late")), ok() + answer(reply));
    EXPECT_TRUE(peer.closed());
  }
  EXPECT_TRUE(net.exchange(bo, read_verb(0, kRegionBytes)) == ok(std::string(kRegionBytes, 0)));
}

TEST_F(MemoryServer, ALongReadDoesNotSeeALaterWriteOrSwap) {
  const std::string zeros(64 * kKiB, 0);
  EXPECT_TRUE(net.exchange(ann, read_verb(0, zeros.size()) + write_verb(64, "new")) == ok(zeros) + ok());
  EXPECT_TRUE(net.exchange(ann, read_verb(kMiB, zeros.size()) + cas_verb(kMiB, word(0), word(1))) ==
              ok(zeros) + ok(word(0)));
}

TEST_F(MemoryServer, AWriteThatArrivesByteByByteTearsNoWord) {
  for (const char byte : write_verb(16, std::string(64, 'w'))) {
    EXPECT_EQ(net.exchange(ann, {&byte, 1}).empty(), net.region()[79] == 0);
    EXPECT_TRUE(no_word_is_torn(Bytes(net.region()).substr(0, 96), 0));
  }
  EXPECT_EQ(net.region().substr(16, 64), std::string(64, 'w'));
}

TEST_F(MemoryServer, AReadThatLeavesInPiecesTearsNoWord) {
  constexpr uint64_t kOffset = 5;
  ann.window = 0;
  std::string got = net.exchange(ann, read_verb(kOffset, kMiB));
  for (char fill = 1; got.size() <= kMiB; ++fill) {
    net.exchange(bo, write_verb(0, std::string(kMiB + 16, fill)));
    ann.window = 50'001;
    got += net.exchange(ann, "");
  }
  EXPECT_NE(got[1], got.back());
  EXPECT_TRUE(no_word_is_torn(Bytes(got).substr(1), kOffset));
}

TEST_F(MemoryServer, StopsForAPeerThatDoesNotReadAndThenGoesOn) {
  std::string message;
  for (int i = 0; i < 8; ++i) message += read_verb(0, kTurnBytes / 2);
  ann.window = 0;
  net.exchange(ann, message + write_verb(0, "!"));
  net.exchange(ann, message);
  EXPECT_EQ(ann.sent, message);
  EXPECT_EQ(net.exchange(bo, read_verb(0, 1)), ok(Bytes("\0", 1)));
  ann.window = SIZE_MAX;
  EXPECT_EQ(net.exchange(ann, "").size(), (16 * (1 + (kTurnBytes / 2))) + 1);
  EXPECT_EQ(net.region()[0], '!');
}

TEST_F(MemoryServer, ALongReadLetsOthersIn) {
  ann.sent = read_verb(0, kRegionBytes);
  net.turn();
  bo.sent = read_verb(0, 0);
  net.turn();
  EXPECT_EQ(bo.take(), ok());
  EXPECT_LT(ann.received.size(), kRegionBytes / 2);
}

TEST_F(MemoryServer, NothingIsAppliedAfterACut) {
  const std::string write = write_verb(0, std::string(32, 'w'));
  net.exchange(ann, write.substr(0, write.size() - 1));
  EXPECT_EQ(net.exchange(bo, cut_verb(ann.welcome.connection)), ok());
  EXPECT_EQ(net.exchange(ann, "w" + write), answer(wire::Reply::kCutInWrite));
  EXPECT_TRUE(ann.closed());
  EXPECT_EQ(net.region().substr(16, 16), word(0));
}

TEST_F(MemoryServer, TellsAConnectionThatIsCutBetweenVerbs) {
  EXPECT_EQ(net.exchange(bo, cut_verb(ann.welcome.connection)), ok());
  EXPECT_EQ(net.exchange(ann, write_verb(0, "x")), answer(wire::Reply::kCut));
  EXPECT_TRUE(ann.closed());
  EXPECT_EQ(net.region()[0], 0);
}

TEST_F(MemoryServer, SendsACutConnectionTheRepliesThatItIsOwed) {
  ann.window = 0;
  net.exchange(ann, write_verb(0, "x") + read_verb(0, kMiB) + write_verb(1, "y"));
  EXPECT_EQ(net.exchange(bo, cut_verb(ann.welcome.connection)), ok());
  ann.window = 2 * kMiB;
  EXPECT_TRUE(net.exchange(ann, "") == ok() + ok(net.region().substr(0, kMiB)) + answer(wire::Reply::kCut));
  EXPECT_TRUE(ann.closed());
  EXPECT_EQ(net.region()[1], 0);
}

TEST_F(MemoryServer, CutsAbsentConnectionsAndItsOwn) {
  EXPECT_EQ(net.exchange(ann, cut_verb(999) + cut_verb(ann.welcome.connection) + write_verb(0, "x")),
            ok() + ok());
  EXPECT_TRUE(ann.closed());
  EXPECT_EQ(net.region()[0], 0);
}

TEST_F(MemoryServer, ForgetsAPeerThatHangsUp) {
  bo.window = 0;
  net.exchange(bo, read_verb(0, kMiB));
  ann.hung_up = bo.hung_up = true;
  net.turn();
  EXPECT_TRUE(ann.closed());
  EXPECT_TRUE(bo.closed());
}

}  // namespace
}  // namespace tessera::memserver
