// What the simulator cannot show, because its clock stands still within a turn.
#include "verbs/handshake.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// A machine that loses its processor in each send, and its connection to a server that has sent a greeting.
class StallingSender final : public Env, public Stream {
 public:
  explicit StallingSender(Time& now) : now_(now) {}

  Time now() override { return now_; }
  int64_t wall_ms() override { return 0; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Stream> connect(const std::string& /*address*/, StreamEvents& /*events*/) override {
    return std::make_unique<StallingSender>(now_);
  }

  Transfer send(std::span<const Bytes> pieces) override {
    now_ += 9ms;
    return {pieces.front().size()};
  }
  Transfer receive(MutableBytes into) override {
    store(into.data(), wire::Greeting{});
    return {sizeof(wire::Greeting)};
  }
  Path path(Side /*side*/) const override { return {}; }
  void encrypt(Side /*side*/, Bytes /*key*/) override {}
  void set_reading(bool /*reading*/) override {}

 private:
  Time& now_;
};

// The server may read its clock as soon as the proof has left.
TEST(Handshake, DatesItsQuestionBeforeTheSend) {
  const Time start = Time{} + 1s;
  Time now = start;
  StallingSender env(now);
  std::unique_ptr<Stream> stream = std::make_unique<StallingSender>(now);
  const Secret secret = "secret";
  Handshake handshake(env, secret, 0, false);
  ASSERT_EQ(handshake.advance(stream), std::nullopt);
  ASSERT_GT(now, start) << "the proof was not sent";
  EXPECT_EQ(handshake.asked_at(), start);
}

}  // namespace
}  // namespace tessera
