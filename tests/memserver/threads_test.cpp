// The four guarantees of verbs/wire.h, with each connection on a thread of its own. There are no sockets, so
// the threads spend their time inside the verbs, where they can collide.
#include <gtest/gtest.h>

#include <thread>

#include "memserver/fake_wire.h"

namespace tessera::memserver {
namespace {

using Clock = std::chrono::steady_clock;

class Connection final : Channel {
 public:
  explicit Connection(Server& server) : session_(server, *this, [] {}) {
    const std::string greeting = exchange("");
    id = load<wire::Welcome>(exchange(bytes_of(proof_for(greeting, kSecret))).data()).connection;
  }

  std::string exchange(Bytes verbs) {
    input_ = verbs;
    Session::Next next = Session::Next::kNothing;
    while (!closed && (next == Session::Next::kNothing || !input_.empty())) {
      next = session_.turn(workspace_);
      closed = next == Session::Next::kClose;
    }
    return std::exchange(output_, {});
  }

  uint64_t id = 0;
  bool closed = false;

 private:
  Transfer send(std::span<const Bytes> pieces) override {
    output_ += pieces.front();
    return {.bytes = pieces.front().size()};
  }
  Transfer receive(MutableBytes into) override {
    const size_t count = input_.copy(into.data(), into.size());
    input_.remove_prefix(count);
    return {.bytes = count};
  }
  Path path(Side /*side*/) const override { return fake_path(); }
  void encrypt(Side /*side*/, Bytes /*key*/) override {}

  Workspace workspace_{256 * kKiB};
  Session session_;
  Bytes input_;
  std::string output_;
};

std::string word(uint64_t number) { return std::string(bytes_of(Word{number, number})); }
uint64_t number_at(Bytes reply, size_t at) { return load<uint64_t>(&reply[at]); }

std::string repeated(const std::string& text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

// Runs a test's body again and again. How often depends on the machine, and the result must not.
void for_a_while(const std::function<void(uint64_t)>& body) {
  const auto end = Clock::now() + 1s;
  for (uint64_t round = 1; (round < 10 || Clock::now() < end) && !testing::Test::HasFailure(); ++round)
    body(round);
}

class Threads : public testing::Test {
 protected:
  FakeWire env{kWordBytes, kWordBytes};
  std::vector<Word> memory = std::vector<Word>(64 * kKiB);
  Server server{env, mutable_bytes_in(memory), std::string(kSecret)};
  Connection ann{server};
  Connection bo{server};
  Connection cy{server};
};

TEST_F(Threads, TearNoWord) {
  const std::jthread writer([&](const std::stop_token& stop) {
    const std::string verbs =
        repeated(write_verb(0, std::string(256, 'a')) + write_verb(0, std::string(256, 'b')) +
                     cas_verb(64, std::string(16, 'b'), std::string(16, 'c')),
                 100);
    while (!stop.stop_requested()) ann.exchange(verbs);
  });
  constexpr size_t kOffset = 5;
  constexpr size_t kLength = 245;
  const std::string reads = repeated(read_verb(kOffset, kLength), 500);
  for_a_while([&](uint64_t /*round*/) {
    const std::string replies = bo.exchange(reads);
    for (size_t at = 0; at < replies.size(); ++at) {
      const size_t place = at % (1 + kLength);
      if (place < 2 || (kOffset + place - 1) % kWordBytes == 0) continue;
      ASSERT_EQ(replies[at], replies[at - 1]) << "at byte " << kOffset + place - 1;
    }
  });
}

TEST_F(Threads, LoseNoWriteToAnotherPartOfAWord) {
  const auto check_own_part = [](Connection& connection, size_t offset, size_t length) {
    std::string verbs;
    std::string expected;
    for (int fill = 0; fill < 200; ++fill) {
      const std::string part(length, static_cast<char>(fill));
      verbs += write_verb(offset, part) + read_verb(offset, length);
      expected += ok() + ok(part);
    }
    for_a_while([&](uint64_t /*round*/) { ASSERT_TRUE(connection.exchange(verbs) == expected); });
  };
  const std::jthread other([&] { check_own_part(ann, 3, 18); });
  check_own_part(bo, 21, 9);
}

TEST_F(Threads, LetOneOfTwoSwapsWin) {
  const auto count_up = [](Connection& connection) {
    uint64_t wins = 0;
    uint64_t seen = 0;
    for_a_while([&](uint64_t /*round*/) {
      const uint64_t before = number_at(connection.exchange(cas_verb(0, word(seen), word(seen + 1))), 1);
      wins += before == seen ? 1 : 0;
      seen = before == seen ? seen + 1 : before;
    });
    return wins;
  };
  uint64_t anns = 0;
  std::jthread other([&] { anns = count_up(ann); });
  const uint64_t bos = count_up(bo);
  other.join();
  EXPECT_EQ(cy.exchange(read_verb(0, 16)), ok(word(anns + bos)));
}

// An epoch that is read behind a long READ vouches for it. The writer raises the epoch before it changes the
// data.
TEST_F(Threads, ApplyTheVerbsOfAConnectionInOrder) {
  constexpr size_t kLong = 32 * kKiB;
  const std::jthread writer([&](const std::stop_token& stop) {
    for (uint64_t n = 1; !stop.stop_requested(); ++n)
      ann.exchange(write_verb(0, word(n)) + write_verb(kLong, word(n)));
  });
  for_a_while([&](uint64_t /*round*/) {
    const std::string replies = bo.exchange(read_verb(16, kLong) + read_verb(0, 16));
    ASSERT_LE(number_at(replies, 1 + kLong - 16), number_at(replies, 2 + kLong));
  });
}

// Each writes a rising number and then reads the other's. If Ann's write n was followed by a read of less
// than m, then Bo's write m came later, so the read behind it must see n.
TEST_F(Threads, ShowOneOrderToEveryConnection) {
  constexpr uint64_t kSteps = 3000;
  constexpr size_t kReplyBytes = 2 + kWordBytes;
  const auto message = [](uint64_t own, uint64_t other) {
    std::string verbs;
    for (uint64_t n = 1; n <= kSteps; ++n) verbs += write_verb(own, word(n)) + read_verb(other, 16);
    return verbs;
  };
  const std::string anns = message(0, 4096);
  const std::string bos = message(4096, 0);
  for_a_while([&](uint64_t /*round*/) {
    cy.exchange(write_verb(0, word(0)) + write_verb(4096, word(0)));
    std::atomic<bool> started = false;
    std::string ann_saw;
    std::jthread other([&] {
      started = true;
      ann_saw = ann.exchange(anns);
    });
    while (!started) std::this_thread::yield();
    const std::string bo_saw = bo.exchange(bos);
    other.join();
    for (uint64_t n = 1; n <= kSteps; ++n) {
      const uint64_t m = number_at(ann_saw, ((n - 1) * kReplyBytes) + 2) + 1;
      if (m <= kSteps) ASSERT_GE(number_at(bo_saw, ((m - 1) * kReplyBytes) + 2), n);
    }
  });
}

// Two connections cut the same one at once, and each reads behind its cut, in the same message.
TEST_F(Threads, StopAtACutForEveryCutterAndTellJustWhatWasApplied) {
  std::string writes;
  for (uint64_t n = 1; n <= 5000; ++n) writes += write_verb(0, word(n));
  for_a_while([&](uint64_t /*round*/) {
    Connection victim(server);
    std::atomic<bool> started = false;
    std::string told;
    std::jthread writer([&] {
      for (; !victim.closed; started = true) told += victim.exchange(writes);
    });
    const auto cut_and_read = [&](Connection& cutter) {
      while (!started) std::this_thread::yield();
      return number_at(cutter.exchange(cut_verb(victim.id) + read_verb(0, 16)), 2);
    };
    uint64_t ann_saw = 0;
    std::jthread second([&] { ann_saw = cut_and_read(ann); });
    const uint64_t bo_saw = cut_and_read(bo);
    second.join();
    writer.join();
    const uint64_t last = number_at(cy.exchange(read_verb(0, 16)), 1);
    ASSERT_EQ(ann_saw, last);
    ASSERT_EQ(bo_saw, last);
    ASSERT_EQ(told.back(), static_cast<char>(wire::Reply::kCut));
    ASSERT_EQ((told.size() - 1) % 5000, last % 5000);
  });
}

TEST_F(Threads, LetAtMostOneOfTwoThatCutEachOtherGoOn) {
  for_a_while([&](uint64_t round) {
    std::array<Connection, 2> pair{Connection(server), Connection(server)};
    std::atomic<int> ready = 0;
    const auto take_over = [&](size_t me) {
      const std::string verbs = cut_verb(pair[1 - me].id) + write_verb(16 * me, word(round));
      for (++ready; ready < 2;) std::this_thread::yield();
      pair[me].exchange(verbs);
    };
    std::jthread other(take_over, 1);
    take_over(0);
    other.join();
    ASSERT_NE(cy.exchange(read_verb(0, 32)), ok(word(round) + word(round)));
  });
}

}  // namespace
}  // namespace tessera::memserver
