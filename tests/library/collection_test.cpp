// Commands on collections through the public interface. tests/gateway compares the commands with Redis's.
#include "fixture.h"

namespace tessera {
namespace {

using testing::HasSubstr;

class Collections : public ApiTest, public testing::WithParamInterface<bool> {
 protected:
  Collections() { client = open({.io_thread = GetParam()}); }
};
INSTANTIATE_TEST_SUITE_P(IoThread, Collections, testing::Bool());

TEST_P(Collections, GiveRedissReplies) {
  EXPECT_EQ(client.command("zadd", "board", 10, "ann", 2.5, "bo").reply.integer, 2);
  EXPECT_EQ(client.command("ZINCRBY", "board", 0.1, "bo").reply.score, 2.5 + 0.1);
  const CollectionReply top = client.command("zrevrange", "board", 0, -1, "withscores").reply;
  ASSERT_EQ(top.items.size(), 2);
  EXPECT_EQ(top.items[0].items.at(0).bytes, "ann");
  EXPECT_EQ(top.items[0].items.at(1).score, 10);
  EXPECT_EQ(client.command("zrank", "board", "cy").reply.kind, TESSERA_NULL);

  const std::string large = random_bytes(100'000, 1);
  EXPECT_THAT(client.command("hset", "room", "map", large), is_ok());
  EXPECT_EQ(client.command("hgetall", "room").reply.items.at(1).bytes, large);
  const CollectionAnswer added = client.command("sadd", "friends", "ann");
  const CollectionAnswer again = client.command("sadd", "friends", "ann");
  EXPECT_THAT(again, is_ok());
  EXPECT_EQ(again.reply.integer, 0);
  EXPECT_EQ(again.version, added.version);
  EXPECT_EQ(client.command("spop", "friends").reply.bytes, "ann");
  EXPECT_TRUE(client.get("friends").absent());
}

TEST_P(Collections, RefuseBadWordsAndOtherTypes) {
  ASSERT_THAT(client.put("name", "ann"), is_ok());
  ASSERT_THAT(client.command("rpush", "queue", "job"), is_ok());
  const auto is_refused = [](const char* cause) {
    return testing::AllOf(ended(TESSERA_INVALID), testing::Field(&Answer::message, HasSubstr(cause)));
  };
  EXPECT_THAT(client.command("rpush", "name", "x"), is_refused("WRONGTYPE"));
  EXPECT_THAT(client.command("hlen", "queue"), is_refused("WRONGTYPE"));
  EXPECT_THAT(client.get("queue"), is_refused("holds a collection"));
  EXPECT_THAT(client.command("get", "name"), is_refused("names no command"));
  EXPECT_THAT(client.command("lpush", "queue"), is_refused("number of arguments"));
  EXPECT_THAT(client.command("rpoplpush", "queue", "other"), is_refused("several keys"));
  EXPECT_THAT(client.command("rpush", "queue", std::string(1 << 20, 'x')), is_refused("at most 1 MiB"));
  using namespace std::string_view_literals;
  EXPECT_THAT(client.call(Request::on_collection(TESSERA_COLLECTION_GET, "queue", "\4\0\0\0lpop"sv)),
              is_refused("writes"));
  EXPECT_THAT(client.call(Request::on_collection(TESSERA_COLLECTION_GET, "queue", "\4\0\0\0llen\11\0"sv)),
              is_refused("cut short"));
  EXPECT_EQ(client.command("llen", "queue").reply.integer, 1);
  EXPECT_EQ(client.get("name").value, "ann");
}

TEST_P(Collections, TakeIdsConditionsAndExpiries) {
  const CollectionCommand push("rpush", "queue", "job");
  const Answer first = client.call(push.request().request_id("order").expire_after(1h));
  const CollectionAnswer second(
      client.call(CollectionCommand("RPUSH", "queue", "job").request().request_id("order").expire_after(1h)));
  EXPECT_TRUE(second.repeated && second.reply.kind == TESSERA_NULL);
  EXPECT_THAT(client.call(push.request().if_version(first.version)), is_ok());
  EXPECT_THAT(client.call(push.request().if_version(first.version)), ended(TESSERA_CONFLICT));
  EXPECT_GT(client.ttl("queue").left, 59min);
  EXPECT_THAT(client.expire("queue", -1h), is_ok());
  EXPECT_EQ(client.command("llen", "queue").reply.integer, 0);
}

TEST_P(Collections, AreStepsOfTransactions) {
  const CollectionCommand gain("sadd", "bag", "sword");
  const CollectionCommand idle("srem", "wishes", "sword");
  const CollectionCommand count("zcard", "board");
  ASSERT_THAT(client.command("zadd", "board", 1, "ann"), is_ok());
  const Answer done =
      client.commit({Request::increment("gold", -5), gain.request(), idle.request(), count.request()});
  ASSERT_THAT(done, is_ok());
  EXPECT_EQ(CollectionReply(done.steps.at(1).value).integer, 1);
  EXPECT_THAT(done.steps.at(2), is_ok());
  EXPECT_EQ(CollectionReply(done.steps.at(2).value).kind, TESSERA_INTEGER);
  EXPECT_EQ(CollectionReply(done.steps.at(3).value).integer, 1);

  const CollectionCommand wrong("hset", "bag", "a", "b");
  EXPECT_THAT(client.commit({Request::increment("gold", -5), wrong.request()}), ended(TESSERA_INVALID));
  const Answer seen = client.commit({Request::get("gold"), count.request(), Request::get("bag")});
  EXPECT_EQ(seen.steps.at(0).value, "-5");
  EXPECT_EQ(CollectionReply(seen.steps.at(1).value).integer, 1);
  EXPECT_THAT(seen.steps.at(2), ended(TESSERA_INVALID));
}

TEST_P(Collections, KeepOneClientsChangesInOrder) {
  constexpr uint64_t kPushes = 300;
  for (uint64_t tag = 0; tag < kPushes; ++tag) {
    const CollectionCommand push("rpush", "queue", tag);
    ASSERT_EQ(client.submit(push.request().tag(tag)), TESSERA_OK);
  }
  const auto answers = drain(client);
  ASSERT_EQ(answers.size(), kPushes);
  for (const auto& [tag, answer] : answers) EXPECT_EQ(CollectionReply(answer.value).integer, tag + 1);
}

}  // namespace
}  // namespace tessera
