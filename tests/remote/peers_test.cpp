// What the simulator cannot show, because its clock stands still within a turn.
#include "remote/peers.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// Its clock moves with every reading, and its connections say nothing.
class RestlessEnv final : public Env {
 public:
  Time now() override { return now_ += 1ms; }
  int64_t wall_ms() override { return 0; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Stream> connect(const std::string& /*address*/, StreamEvents& /*events*/) override {
    ++dials;
    return nullptr;
  }

  int dials = 0;

 private:
  Time now_;
};

// A round's last READ, of the epoch, vouches for the verbs before it only if they share its connection.
TEST(Peer, GivesEveryVerbOfARoundTheSameConnection) {
  RestlessEnv env;
  Peers peers(env, "secret", 1h);
  Peer& peer = peers.at("server:1");
  peer.link().close();
  for (int verb = 0; verb < 100; ++verb) {
    env.now();
    ASSERT_TRUE(peer.link().failed());
  }
  EXPECT_EQ(env.dials, 1);

  env.run_timers();
  EXPECT_FALSE(peer.link().failed());
  EXPECT_EQ(env.dials, 2);
}

}  // namespace
}  // namespace tessera
