#include "client/write/plan.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

// The status and version that one request gets in a full cluster, where the key's slot holds `current`.
std::pair<uint32_t, uint64_t> when_full(tessera_op op, const Fetched* current, bool has_id = false) {
  Submission request(op, 0, {.key = "key"}, KeyHash("key", 0));
  request.has_id = has_id;
  List<Submission> requests;
  requests.push_back(request);
  const Plan plan = make_plan(requests, {.current = current,
                                         .version = {1, 7},
                                         .time = ClusterTime{},
                                         .memory_full = true,
                                         .max_request_ids = 1});
  EXPECT_EQ(plan.kind != Plan::Kind::kNothing, request.result.status == TESSERA_OK && op != TESSERA_MARK);
  return {request.result.status, request.result.version.number};
}

TEST(Plan, AFullClusterStoresNoNewMarkAndSharesAnOldOne) {
  const int64_t until_ms = 1000;
  const Fetched mark{.record = {.ghost = true, .value = bytes_of(until_ms)}};
  EXPECT_EQ(when_full(TESSERA_MARK, nullptr), std::pair(uint32_t{TESSERA_FULL}, uint64_t{0}));
  EXPECT_EQ(when_full(TESSERA_MARK, &mark), std::pair(uint32_t{TESSERA_OK}, uint64_t{7}));
}

TEST(Plan, AFullClusterTakesANewRequestIdOnlyWithADelete) {
  const Fetched session{.record = {.value = "token"}};
  EXPECT_EQ(when_full(TESSERA_EXPIRE, &session).first, TESSERA_OK);
  EXPECT_EQ(when_full(TESSERA_EXPIRE, &session, true).first, TESSERA_FULL);
  EXPECT_EQ(when_full(TESSERA_DELETE, &session, true).first, TESSERA_OK);
}

TEST(Plan, AFullClusterTakesNoRequestIdWithAValueThatHasExpired) {
  Submission put(TESSERA_PUT, 0, {.key = "key"}, KeyHash("key", 0));
  put.has_id = true;
  put.expires_at_ms = 1;
  List<Submission> requests;
  requests.push_back(put);
  EXPECT_EQ(make_plan(requests, {.time = ClusterTime{2, 2}, .memory_full = true, .max_request_ids = 1}).kind,
            Plan::Kind::kNothing);
  EXPECT_EQ(put.result.status, TESSERA_FULL);
}

TEST(Plan, ARefusedPutGivesNoVersionOfARecordThatItHasNotRead) {
  const Fetched unread;
  EXPECT_EQ(when_full(TESSERA_PUT, &unread), std::pair(uint32_t{TESSERA_FULL}, uint64_t{0}));
}

TEST(Plan, AnUpdateIsShownBothOfTwoTiedClocks) {
  tessera_item shown{};
  Submission request(TESSERA_UPDATE, 0, {.key = "key"}, KeyHash("key", 0));
  request.update_context = &shown;
  request.update = [](void* copy, tessera_item* item) {
    *static_cast<tessera_item*>(copy) = *item;
    return TESSERA_KEEP;
  };
  List<Submission> requests;
  requests.push_back(request);
  make_plan(requests, {.time = ClusterTime{1000, 3000}});
  EXPECT_EQ(shown.earliest_ms, 1000);
  EXPECT_EQ(shown.latest_ms, 3000);
}

TEST(Plan, AnUpdateNeedsTheTimeOnlyForAnExpiry) {
  int64_t wanted_ms = 0;
  Submission request(TESSERA_UPDATE, 0, {.key = "key"}, KeyHash("key", 0));
  request.keeps_expiry = true;
  request.update_context = &wanted_ms;
  request.update = [](void* expiry_ms, tessera_item* item) {
    item->expires_at_ms = *static_cast<int64_t*>(expiry_ms);
    return TESSERA_WRITE;
  };
  List<Submission> requests;
  requests.push_back(request);
  EXPECT_EQ(make_plan(requests, {.estimate_ms = 1000}).kind, Plan::Kind::kRecord);
  const Fetched session{.record = {.expires_at_ms = 5000}};
  EXPECT_TRUE(make_plan(requests, {.current = &session, .estimate_ms = 1000}).lacks_time);
  wanted_ms = 5000;
  EXPECT_TRUE(make_plan(requests, {.estimate_ms = 1000}).lacks_time);
}

TEST(Plan, ALateReplayKeepsOnlyTheNewestIdsOfRecordsThatItMayHaveApplied) {
  const auto ids_left = [](std::vector<RequestId> ids, int64_t now_s) {
    ReplayedIds replayed;
    replayed.note(1000, 2'000'000);
    const Fetched current{.record = {.request_ids = bytes_in(ids)}};
    List<Submission> none;
    const ClusterTime time{now_s * 1000, now_s * 1000};
    return make_plan(none, {.current = &current, .time = time, .replayed_ids = replayed}).ids.size();
  };
  EXPECT_EQ(ids_left({{.forget_at_s = 1000}, {.forget_at_s = 1001}, {.forget_at_s = 1001}}, 2899), 2);
  EXPECT_EQ(ids_left({{.forget_at_s = 1001}}, 2900), 0);
  EXPECT_EQ(ids_left({{.forget_at_s = 999}}, 2000), 0) << "an id of long ago may be used again";
}

}  // namespace
}  // namespace tessera
