// Watches and channels through the public API. The simulator's notice_stories.cpp has the faults.
#include "fixture.h"

namespace tessera {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Notices : public ApiTest, public testing::WithParamInterface<bool> {
 protected:
  Client other = open({.timeout = 60s, .io_thread = GetParam()});
};
INSTANTIATE_TEST_SUITE_P(IoThread, Notices, testing::Bool());

std::vector<std::string> messages_in(const Answer& answer) {
  std::vector<std::string> messages;
  messages.reserve(answer.entries.size());
  for (const ScanEntry& entry : answer.entries) messages.push_back(entry.key + "=" + entry.value);
  return messages;
}

TEST_P(Notices, AWatchEndsAtEachChangeAndAFlushDoesNotWaitForIt) {
  Answer seen = other.watch("score");
  EXPECT_THAT(seen, ended(TESSERA_ABSENT));
  const auto next_after = [&](const Request& write) {
    EXPECT_EQ(other.submit(Request::watch("score", seen.version).every(1ms)), TESSERA_OK);
    EXPECT_EQ(other.flush(), 0);
    EXPECT_TRUE(other.poll(20ms).empty());
    EXPECT_THAT(client.call(write), is_ok());
    seen = drain(other).at(0);
    EXPECT_FALSE(seen.repeated);
    return seen;
  };
  EXPECT_EQ(next_after(Request::put("score", "1")).value, "1");
  const std::string large = random_bytes(3 << 20, 1);
  EXPECT_TRUE(next_after(Request::put("score", large)).value == large);

  const uint64_t received = other.stats().bytes_received;
  const Answer same = other.call(Request::watch("score", seen.version).every(1ms).timeout(900ms));
  EXPECT_TRUE(same.repeated && same.version == seen.version);
  EXPECT_LT(other.stats().bytes_received - received, large.size());

  EXPECT_THAT(next_after(Request::erase("score")), ended(TESSERA_ABSENT));
  EXPECT_THAT(other.watch("score", client.call(Request::put("score", "2").expire_after(200ms)).version),
              ended(TESSERA_ABSENT));
}

TEST_P(Notices, MessagesArriveInOrderForChannelsAndPatterns) {
  EXPECT_THAT(client.publish("news", "too early"), is_ok());
  const Answer plain = other.subscribe("news");
  const Answer pattern = other.call(Request::subscribe("n?w*").pattern());
  const Answer sharded = other.call(Request::subscribe("news").sharded());
  const std::string binary("\0\r\n", 3);
  for (const Answer& each : client.call_all({Request::publish("news", "1"), Request::publish("sport", "2"),
                                             Request::publish("news", "3").sharded(),
                                             Request::publish("news", ""), Request::publish("news", binary)}))
    EXPECT_THAT(each, is_ok());
  const auto expected = ElementsAre("news=1", "news=", "news=" + binary);
  const Answer first = other.listen("news", plain.value);
  EXPECT_THAT(messages_in(first), expected);
  EXPECT_THAT(messages_in(other.call(Request::listen("n?w*", pattern.value).pattern())), expected);
  EXPECT_THAT(messages_in(client.call(Request::listen("news", sharded.value).sharded())),
              ElementsAre("news=3"));
  const Answer none = other.call(Request::listen("news", first.value).at_once());
  EXPECT_TRUE(none.status == TESSERA_OK && none.repeated && none.entries.empty());

  EXPECT_EQ(client.call(Request::subscribers("news")).counter, 1);
  EXPECT_THAT(messages_in(client.call(Request::subscribers("*").pattern().matching())), ElementsAre("n?w*="));
  EXPECT_THAT(other.unsubscribe("news"), is_ok());
  EXPECT_THAT(other.unsubscribe("news"), ended(TESSERA_ABSENT));
  EXPECT_EQ(client.call(Request::subscribers("*").matching()).counter, 0);
  EXPECT_THAT(client.scan("", [](const ScanEntry& entry) { ADD_FAILURE() << entry.key; }), is_ok());
}

TEST_P(Notices, ThousandsOfListenersEachGetTheirOwnMessage) {
  std::vector<std::string> names(3000);
  std::vector<Request> subscribes;
  std::vector<Request> publishes;
  for (size_t i = 0; i < names.size(); ++i) {
    names[i] = "room:" + std::to_string(i);
    subscribes.push_back(Request::subscribe(names[i]));
    publishes.push_back(Request::publish(names[i], names[i]));
  }
  const std::vector<Answer> positions = other.call_all(subscribes);
  for (size_t i = 0; i < names.size(); ++i)
    ASSERT_EQ(other.submit(Request::listen(names[i], positions[i].value).tag(i)), TESSERA_OK);
  EXPECT_TRUE(other.poll(20ms).empty());
  EXPECT_THAT(client.call_all(publishes), testing::Each(is_ok()));
  const auto answers = drain(other);
  ASSERT_EQ(answers.size(), names.size());
  for (const auto& [i, answer] : answers)
    EXPECT_THAT(messages_in(answer), ElementsAre(names[i] + "=" + names[i]));
}

TEST_F(ApiTest, AFloodOfMessagesIsDroppedBeforeItFillsTheCluster) {
  const std::string largest = random_bytes(TESSERA_MAX_MESSAGE_BYTES, 1);
  const Answer late = client.subscribe("news");
  Answer prompt = late;
  for (int i = 0; i < 24; ++i) {
    ASSERT_THAT(client.publish("news", largest), is_ok());
    prompt = client.listen("news", prompt.value);
    ASSERT_TRUE(prompt.entries.size() == 1 && prompt.entries[0].value == largest) << prompt.message;
  }
  EXPECT_THAT(client.listen("news", late.value), ended(TESSERA_LOST));
}

TEST_F(ApiTest, BadRequestsOnChannelsAreRefused) {
  const auto refusal_of = [&](const Request& request) {
    const Answer answer = client.call(request);
    EXPECT_THAT(answer, ended(TESSERA_INVALID));
    return answer.message;
  };
  const std::string position = client.subscribe("news").value;
  EXPECT_THAT(refusal_of(Request::publish("news", std::string(TESSERA_MAX_MESSAGE_BYTES + 1, 'm'))),
              HasSubstr("limit"));
  EXPECT_THAT(refusal_of(Request::subscribe(std::string(1025, 'c'))), HasSubstr("limit"));
  EXPECT_THAT(refusal_of(Request::publish("news", "m").request_id("id")), HasSubstr("request id"));
  EXPECT_THAT(refusal_of(Request::publish("n*", "m").pattern()), HasSubstr("flags"));
  EXPECT_THAT(refusal_of(Request::subscribe("n*").pattern().sharded()), HasSubstr("flags"));
  EXPECT_THAT(refusal_of(Request::listen("news", "")), HasSubstr("position"));
  EXPECT_THAT(refusal_of(Request::listen("n*", position).pattern()), HasSubstr("position"));
  EXPECT_THAT(refusal_of(Request::transaction({Request::watch("score")})), HasSubstr("a step must be"));
  std::string foreign = position;
  foreign[3] ^= 1;
  EXPECT_THAT(client.listen("news", foreign), ended(TESSERA_LOST));
}

}  // namespace
}  // namespace tessera
