// Whose values in etcd are obeyed.
#include <gtest/gtest.h>

#include "etcd/fixture.h"

namespace tessera::keeper {
namespace {

using nlohmann::json;

class EtcdAccessTest : public Etcd {
 protected:
  // Calls etcd as anyone could who reaches it, without the secret.
  json raw(const std::string& path, const json& request) {
    const etcd::Answer answer = loop.run(etcd->session()->call(loop, "/v3/" + path, request));
    EXPECT_EQ(answer.error, "");
    return answer.body;
  }
  std::string name(const std::string& key) const { return etcd::to_base64(config.etcd_prefix + key); }
};

TEST_F(EtcdAccessTest, ValuesFromAnotherSecretOrAnotherKeyAreNeverReturned) {
  config.client.secret = "ours";
  start(1);
  ASSERT_TRUE(loop.run(etcd->commit("control/keeper/a", "ours", "")));
  config.client.secret = "theirs";
  EtcdCoordinator stranger(loop, config);
  ASSERT_TRUE(loop.run(stranger.announce("control/keeper/b", "theirs", 60s)));
  const json sealed = raw("kv/range", {{"key", name("control/keeper/a")}}).at("kvs").at(0).at("value");
  raw("kv/put", {{"key", name("control/keeper/c")}, {"value", sealed}});
  raw("kv/put", {{"key", name("control/keeper/d")}, {"value", etcd::to_base64("plain")}});
  ASSERT_EQ(list(kControlPrefix).size(), 1);
  EXPECT_EQ(list(kControlPrefix)[0].key, "control/keeper/a");

  // A forged spec or view does not pass for a missing one either.
  ASSERT_TRUE(
      loop.run(stranger.transact({.puts = {{kSpecKey, "theirs"}, {view_key(ShardId{0}), "theirs"}}})));
  EXPECT_FALSE(loop.run(etcd->list(kControlPrefix)));
  EXPECT_TRUE(etcd->was_denied());
  EXPECT_FALSE(loop.run(etcd->list(view_key(ShardId{0}))));
}

}  // namespace
}  // namespace tessera::keeper
