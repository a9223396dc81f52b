// Each limit that only Tessera has, met by a bare command, a run, a MULTI and a script, with and without
// ONCE.
#include <ranges>

#include "base/bytes.h"
#include "gateway/on_cluster.h"

namespace tessera::gateway {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;
using Commands = std::vector<Arguments>;

std::string filler(size_t bytes) { return std::string().append(bytes, 'x'); }

// So many commands that each give the key another value of that size.
struct Filling {
  std::string command;
  std::string key;
  size_t bytes = 100'000;
  size_t count = 1;
};

Arguments numbered(const std::string& prefix, size_t count) {
  Arguments keys;
  for (size_t i = 0; i < count; ++i) keys.push_back(prefix + std::to_string(i));
  return keys;
}

struct Limit {
  std::string name;
  std::vector<Filling> set_up;
  Arguments command;
  Arguments keys;  // Of that command.
  std::string error;
  Arguments relief;  // After this the command would succeed. Empty if its words alone pass the limit.
  bool writes = true;
  std::string gold = "gold";
};

std::vector<Limit> limits() {
  return {
      {"String", {{"SET", "a", 4 * kMiB}}, {"APPEND", "a", "x"}, {"a"}, "maximum allowed", {"DEL", "a"}},
      {"Change",
       {{"SADD", "a", 600'000}, {"SADD", "b", 600'000}},
       {"SUNIONSTORE", "c", "a", "b"},
       {"a", "b", "c"},
       "1 MiB",
       {"DEL", "b"}},
      {.name = "ArchivedCollection",
       .set_up = {{"RPUSH", "kept:a", 1'000'000}},
       .command = {"RPUSH", "kept:a", filler(100'000)},
       .keys = {"kept:a"},
       .error = "1 MiB",
       .relief = {"DEL", "kept:a"},
       .gold = "kept:gold"},
      {"Member", {}, {"ZADD", "a", "1", filler(300'000)}, {"a"}, "256 KiB"},
      {"Pages",
       {{"RPUSH", "a", 200'000, 50}},
       {"LREM", "a", "0", "x"},
       {"a"},
       "page_cache_bytes",
       {"DEL", "a"}},
      {"Draws", {{"SADD", "a"}}, {"SRANDMEMBER", "a", "-2000000"}, {"a"}, "1000000", {}, false},
      {"Reply", {{"SADD", "a"}}, {"SRANDMEMBER", "a", "-1000"}, {"a"}, "64 MiB", {"DEL", "a"}, false},
      {"Pattern", {{"SADD", "a"}}, {"SSCAN", "a", "0", "MATCH", filler(2000)}, {"a"}, "1024", {}, false},
      {"Database", {{"SET", "a"}}, {"COPY", "a", "b", "DB", "1"}, {"a", "b"}, "DB index"},
      {"Option", {}, {"SET", "a", "x", "IFDNE", "0"}, {"a"}, "syntax"},
      {"Key", {}, {"SET", filler(2000), "x"}, {filler(2000)}, "1024"},
      {"Keys", {}, Arguments{"SUNIONSTORE"} + numbered("a", 129), numbered("a", 129), "128 keys"},
      {"Transaction",
       {{"SET", "a", 3 * kMiB}, {"SET", "b", 3 * kMiB}, {"SET", "c", 3 * kMiB}},
       {"MSET", "a", "x", "b", "x", "c", "x"},
       {"a", "b", "c"},
       "8 MiB",
       {"DEL", "b"}},
      {"PartlyArchived",
       {{"SADD", "a", 2}},
       {"SMOVE", "a", "kept:a", "a0"},
       {"a", "kept:a"},
       "archived",
       {"SADD", "kept:a", "a0"}},
  };
}

class LimitsOnCluster : public GatewayOnCluster {
 protected:
  LimitsOnCluster() : GatewayOnCluster("page_cache_bytes = 16777216") { redis("CLIENT NO-RESEND ON"); }

  // A busy machine may need another try.
  std::string insist(const Commands& commands) {
    std::string last;
    EXPECT_TRUE(support::eventually([&] {
      for (const Arguments& words : commands) last = redis.call(words);
      return !last.starts_with("-UNAVAILABLE");
    }));
    return last;
  }

  void prepare(const Arguments& words) {
    const Arguments once = Arguments{"ONCE", "set-up " + std::to_string(++ids)} + words;
    ASSERT_TRUE(support::eventually([&] { return !redis.call(once).starts_with('-'); })) << words[0];
  }

  void fill(const std::vector<Filling>& fillings) {
    for (const auto& [command, key, bytes, count] : fillings) {
      for (const std::string& start : numbered(key, count))
        prepare({command, key, start + filler(bytes - start.size())});
    }
  }

  // The commands go between others, which are enough for a run. Returns their replies.
  Arguments in_a_run(const Commands& commands, const std::string& prefix) {
    std::string pipeline;
    for (const std::string& key : numbered(prefix, 6))
      pipeline += encode({"SET", key, std::to_string(++ids)});
    for (const Arguments& words : commands) pipeline += encode(words);
    redis.send(pipeline + encode({"SET", prefix + "last", std::to_string(ids)}));
    for (int i = 0; i < 6; ++i) EXPECT_EQ(redis.reply(), "+OK\r\n");
    Arguments replies(commands.size());
    for (std::string& reply : replies) reply = redis.reply();
    EXPECT_EQ(redis.reply(), "+OK\r\n");
    EXPECT_EQ(redis("GET " + prefix + "last"), bulk(std::to_string(ids)));
    return replies;
  }

  RawClient connect_to_patient() const {
    wait_until_it_says(patient, "listening on");
    RawClient client(std::stoi(port_of(patient, "listening")));
    client.call({"AUTH", kPassword});
    return client;
  }

  Process patient{gateway_command() + Arguments{"--timeout-ms", "60000"}};
  RawClient redis = connect_to_patient();
  int ids = 0;
};

class EachLimit : public LimitsOnCluster, public testing::WithParamInterface<size_t> {};

TEST_P(EachLimit, ChangesNothingAndIsFinal) {
  const Limit limit = limits()[GetParam()];
  if (limit.name.find("Archived") != std::string::npos) {
    cluster.start("archiver-0");
    const Arguments archive{"archive",  "--to",  cluster.address("archiver-0"),
                            "--prefix", "kept:", "--other-keys=absent"};
    ASSERT_EQ(cluster.tessera(archive).code, 0);
  }
  fill(limit.set_up);
  prepare({"SET", limit.gold, "100"});
  const auto is_refused = AllOf(StartsWith("-ERR"), HasSubstr(limit.error));
  const Arguments pay{"DECRBY", limit.gold, "60"};
  const Arguments script = Arguments{"EVAL", "redis.call('decrby', KEYS[1], 60) redis.pcall(unpack(ARGV))",
                                     std::to_string(limit.keys.size() + 1), limit.gold} +
                           limit.keys + limit.command;
  const auto forms = [&](bool has_id) {
    const auto once = [&](const std::string& id) { return has_id ? Arguments{"ONCE", id} : Arguments(); };
    return std::array<Commands, 3>{{{once("bare") + limit.command},
                                    {{"MULTI"}, pay, limit.command, once("multi") + Arguments{"EXEC"}},
                                    {once("script") + script}}};
  };

  EXPECT_THAT(in_a_run({limit.command}, limit.gold)[0], is_refused);
  for (const bool has_id : {false, true}) {
    for (const Commands& form : forms(has_id)) {
      EXPECT_THAT(insist(form), testing::AnyOf(is_refused, StartsWith("-EXECABORT"))) << form[0][0];
      EXPECT_EQ(redis("GET " + limit.gold), bulk("100")) << form[0][0];
    }
  }
  if (limit.relief.empty()) return;

  // These stand for sendings that were held up. A read leaves its id unused.
  prepare(limit.relief);
  for (const Commands& form : forms(true) | std::views::drop(limit.writes ? 0 : 1)) {
    const std::string reply = insist(form);
    // One that would still change nothing may say so again.
    EXPECT_TRUE(reply.starts_with("-DECLINED") || reply == ":0\r\n") << form[0][0] << ": " << reply;
  }
  EXPECT_EQ(redis("GET " + limit.gold), bulk("100"));
  EXPECT_THAT(insist(forms(false)[1]), StartsWith("*2\r\n:40\r\n")) << "the limit no longer holds";
}

INSTANTIATE_TEST_SUITE_P(, EachLimit, testing::Range<size_t>(0, limits().size()),
                         [](const auto& each) { return limits()[each.param].name; });

TEST_F(LimitsOnCluster, TheCommandsOfARunDoNotShareALimit) {
  fill({{"RPUSH", "a", 200'000, 28}, {"RPUSH", "b", 200'000, 28}});
  EXPECT_THAT(in_a_run({{"LREM", "a", "0", "x"}, {"LREM", "b", "0", "x"}}, "other"), testing::Each(":0\r\n"));
}

TEST_F(LimitsOnCluster, ARepeatIsKnownThoughItsOwnValuesPutItPastALimit) {
  Commands order{{"MULTI"}};
  for (const std::string& key : numbered("item", 100)) order.push_back({"SET", key, filler(45'000)});
  order.push_back({"ONCE", "order", "EXEC"});
  ASSERT_TRUE(support::eventually([&] { return !insist(order).starts_with("-UNKNOWN"); }));
  ASSERT_EQ(redis("STRLEN item99"), ":45000\r\n");
  EXPECT_EQ(insist(order), "+REPEATED\r\n");
}

}  // namespace
}  // namespace tessera::gateway
