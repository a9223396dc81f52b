// Each stated limit, from both sides, and input that makes no sense.
#include "library/fixture.h"

namespace tessera {
namespace {

using Limits = ApiTest;
using testing::HasSubstr;

TEST_F(Limits, TheLargestKeyValueAndRequestId) {
  const std::string key = random_bytes(TESSERA_MAX_KEY_BYTES, 1);
  const std::string value = random_bytes(TESSERA_MAX_VALUE_BYTES, 2);
  const std::string id = random_bytes(TESSERA_MAX_REQUEST_ID_BYTES, 3);
  EXPECT_THAT(client.call(Request::put(key, value).request_id(id)), is_ok());

  const auto refusal = [&](const Request& request) {
    EXPECT_EQ(client.submit(request), TESSERA_INVALID);
    return std::string(client.last_error());
  };
  EXPECT_THAT(refusal(Request::get(key + "x")), HasSubstr("key"));
  EXPECT_THAT(refusal(Request::put(key, value + "x")), HasSubstr("value"));
  EXPECT_THAT(refusal(Request::erase(key).request_id(id + "x")), HasSubstr("request id"));
  EXPECT_THAT(refusal(Request::erase(key).tag(kMaxTag + 1)), HasSubstr("tag"));
  EXPECT_TRUE(drain(client).empty());
  EXPECT_TRUE(open().get(key).value == value);

  ASSERT_EQ(client.submit(Request::put("", "the empty key").tag(kMaxTag)), TESSERA_OK);
  EXPECT_THAT(drain(client)[kMaxTag], is_ok());
  EXPECT_EQ(client.get("").value, "the empty key");
}

TEST_F(Limits, ValuesOfEveryScaleSurviveAServer) {
  std::map<std::string, std::string> stored;
  for (size_t size = 2; size <= TESSERA_MAX_VALUE_BYTES; size *= 2) {
    for (const size_t near : {size - 1, size, (size * 3 / 4) + 1})
      stored[std::to_string(near)] = random_bytes(near, near);
  }
  for (const auto& [key, value] : stored) ASSERT_THAT(client.put(key, value), is_ok()) << key;
  cluster.kill("memd-1");
  for (const auto& [key, value] : stored) {
    const Answer got = client.get(key);
    EXPECT_TRUE(got.value == value) << key << ": " << testing::PrintToString(got);
  }
}

TEST_F(Limits, MalformedRequestsAreRefused) {
  using Damage = void (*)(tessera_request&);
  const Damage damages[] = {
      [](tessera_request& request) { request.size = 0; },
      [](tessera_request& request) { request.op = 99; },
      [](tessera_request& request) { request.condition = 99; },
      [](tessera_request& request) { request.expiry = 99; },
      [](tessera_request& request) { request.key.data = nullptr; },
      [](tessera_request& request) { request.value.data = nullptr; },
      [](tessera_request& request) { request.value.size = SIZE_MAX; },
      [](tessera_request& request) { request.request_id.size = 1; },
      [](tessera_request& request) { request.op = TESSERA_UPDATE; },
  };
  for (const Damage& damage : damages) {
    tessera_request request = Request::put("k", "v");
    damage(request);
    const Answer answer = client.call(request);
    EXPECT_THAT(answer, ended(TESSERA_INVALID)) << "case " << &damage - damages;
    EXPECT_NE(answer.message, "");
  }
  EXPECT_TRUE(client.get("k").absent());
  EXPECT_THAT(client.call(Request::scan("", UINT64_MAX)).entries, testing::IsEmpty());
}

TEST_F(Limits, TooManyInFlightIsBusyUntilAPoll) {
  Client narrow = open({.max_in_flight = 4});
  for (uint64_t tag = 0; tag < 4; ++tag)
    ASSERT_EQ(narrow.submit(Request::increment("n").tag(tag)), TESSERA_OK);
  EXPECT_EQ(narrow.submit(Request::increment("n")), TESSERA_BUSY);
  EXPECT_THAT(narrow.call_all(std::vector(50, Request::increment("n"))), testing::Each(is_ok()));
  EXPECT_EQ(drain(narrow).size(), 4);
  EXPECT_EQ(narrow.get("n").value, "54");
}

TEST_F(Limits, APageOfADeleteByPrefixCountsAsItsDeletes) {
  Client narrow = open({.max_in_flight = 100});
  uint64_t pages = 0;
  while (narrow.submit(Request::erase_prefix("old:").count(30).tag(pages)) == TESSERA_OK) ++pages;
  EXPECT_EQ(pages, 3);
  EXPECT_EQ(drain(narrow).size(), pages);
}

TEST_F(Limits, GetsThatWaitForMemoryKeepTheirOrder) {
  ASSERT_THAT(client.put("k", random_bytes(600'000, 1)), is_ok());
  Client narrow = open({.max_in_flight_mib = 1});
  constexpr uint64_t kGets = 200;
  // These are not merged, and there is room for one answer at a time.
  for (uint64_t i = 0; i < kGets; ++i)
    ASSERT_EQ(narrow.submit(Request::get("k").if_changed({}).timeout(60s).tag(i)), TESSERA_OK);
  for (uint64_t answered = 0; answered < kGets;) {
    for (const tessera_result& result : narrow.poll(Client::kWhileInFlight)) {
      ASSERT_EQ(result.status, TESSERA_OK);
      ASSERT_LT(answered++, result.tag + 32);
    }
  }
}

TEST_F(Limits, GetsThatWaitForMemoryKeepTheirOrderAcrossHomes) {
  constexpr uint64_t kKeys = 16;
  constexpr uint64_t kGets = 200;
  Client narrow = open({.max_in_flight_mib = 1});
  std::vector<tessera_version> versions;
  for (uint64_t key = 0; key < kKeys; ++key) {
    ASSERT_THAT(client.put(std::to_string(key), random_bytes(600'000, key)), is_ok());
    versions.push_back(narrow.get(std::to_string(key)).version);
  }
  // The last of each key fetches nothing. When those have their answers, all the others stand in the line.
  for (uint64_t i = 0; i < kGets + kKeys; ++i) {
    const tessera_version known = i < kGets ? tessera_version{} : versions[i % kKeys];
    ASSERT_EQ(narrow.submit(Request::get(std::to_string(i % kKeys)).if_changed(known).timeout(60s).tag(i)),
              TESSERA_OK);
  }
  std::vector<uint64_t> order;
  // It polls without waiting, as a busy gateway does.
  for (uint64_t answered = 0; answered < kGets + kKeys;) {
    for (const tessera_result& result : narrow.poll()) {
      ASSERT_EQ(result.status, TESSERA_OK);
      ++answered;
      result.tag < kGets ? order.push_back(result.tag) : order.clear();
    }
  }
  // The first two may have been admitted before that.
  for (size_t i = 3; i < order.size(); ++i) ASSERT_LT(order[i - 1], order[i] + 32);
}

TEST_F(Limits, AKeyRemembers4096RequestIds) {
  for (int i = 0; i < 4096; ++i) ASSERT_THAT(client.increment("n", 1, std::to_string(i)), is_ok()) << i;
  EXPECT_THAT(client.increment("n", 1, "one more"), ended(TESSERA_BUSY));
  EXPECT_TRUE(client.increment("n", 1, "0").repeated);
  EXPECT_EQ(client.increment("n").counter, 4097);
}

TEST_F(Limits, AFullClusterStillReadsAndDeletesAndThenTakesWritesAgain) {
  const std::string value = random_bytes(256 << 10, 1);
  ASSERT_THAT(client.command("rpush", "queue", "first", "second"), is_ok());
  int stored = 0;
  Answer last;
  while ((last = client.put(std::to_string(stored), value)).status == TESSERA_OK) ++stored;
  EXPECT_THAT(last, ended(TESSERA_FULL));
  EXPECT_GT(stored, 1536) << "a quarter of the servers' memory";
  EXPECT_TRUE(client.get(std::to_string(stored)).absent());
  EXPECT_EQ(client.command("lpop", "queue").reply.bytes, "first");
  for (int i = 0; i < stored; ++i) {
    ASSERT_TRUE(client.get(std::to_string(i)).value == value) << i;
    ASSERT_THAT(client.erase(std::to_string(i)), is_ok()) << i;
  }
  EXPECT_TRUE(support::eventually([&] { return client.put("again", value).status == TESSERA_OK; }));
}

}  // namespace
}  // namespace tessera
