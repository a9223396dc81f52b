// Each kind of request against the promises that rest on how the client is driven. The simulator's
// promise_table_test.cpp has the others.
#include "fixture.h"

namespace tessera {
namespace {

class EveryKind : public ApiTest, public testing::WithParamInterface<bool> {
 protected:
  const std::vector<Request> reads{Request::get("ann"), Request::get("bo")};
  const std::vector<Request> writes{Request::increment("cy"), Request::increment("di")};
  const CollectionCommand push{"rpush", "queue", "job"};
  const CollectionCommand rank{"zrank", "board", "ann"};
  const std::vector<Request> kinds{
      push.request(),
      rank.request(),
      Request::get("get"),
      Request::put("put", "v"),
      Request::erase("erase"),
      Request::increment("increment"),
      Request::change_expiry("expire").expire_at(0),
      Request::update(
          "update", [](void*, tessera_item*) { return TESSERA_WRITE; }, nullptr),
      Request::mark("mark", 1h),
      Request::scan(""),
      Request::erase_prefix("gone:"),
      Request::transaction(reads),
      Request::transaction(writes),
      Request::transaction(
          reads, [](void*, tessera_item* const*, size_t) { return TESSERA_WRITE; }, nullptr),
      Request::acquire_lease("lease", "ann", 1h),
      Request::add_to_counter("kills"),
      Request::get_counter("deaths"),
      Request::erase_counter("wins")};
};
INSTANTIATE_TEST_SUITE_P(IoThread, EveryKind, testing::Bool());

TEST_P(EveryKind, AFlushCountsItUntilItsOwnDeadlineEndsIt) {
  client = open({.timeout = 1h, .io_thread = GetParam()});
  on_each_server(&support::LocalCluster::stop);
  uint64_t tag = 0;
  for (const Request& kind : kinds) {
    ASSERT_EQ(client.submit(Request(kind).tag(kinds.size() + tag)), TESSERA_OK) << tag;
    // It waits behind one that has an hour.
    ASSERT_EQ(client.submit(Request(kind).timeout(200ms).tag(tag++)), TESSERA_OK) << tag;
  }
  EXPECT_TRUE(support::eventually([&] { return client.flush(100ms) == kinds.size(); }));
  on_each_server(&support::LocalCluster::cont);
  EXPECT_EQ(client.flush(), 0);
  const auto answers = drain(client);
  EXPECT_EQ(answers.size(), 2 * kinds.size());
  for (const auto& [each, answer] : answers) {
    if (each < kinds.size()) {
      EXPECT_THAT(answer.status, testing::AnyOf(TESSERA_UNAVAILABLE, TESSERA_UNKNOWN)) << each;
    } else {
      EXPECT_THAT(answer.status, testing::AnyOf(TESSERA_OK, TESSERA_ABSENT)) << each << answer.message;
    }
  }
}

TEST_P(EveryKind, ARefusedSubmitHasNoResultAndAnIdleClientIsNotRefused) {
  client = open({.timeout = 60s, .max_in_flight = 16, .io_thread = GetParam()});
  for (const Request& kind : kinds) {
    uint64_t accepted = 0;
    while (accepted < 100 && client.submit(Request(kind).tag(accepted)) == TESSERA_OK) ++accepted;
    EXPECT_THAT(accepted, testing::AllOf(testing::Ge(1), testing::Le(16))) << &kind - kinds.data();
    EXPECT_EQ(drain(client).size(), accepted) << &kind - kinds.data();
  }
}

}  // namespace
}  // namespace tessera
