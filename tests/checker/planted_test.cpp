// Each test builds a correct history, sees it accepted, plants one violation, and sees that named.
#include <gmock/gmock.h>

#include "checker/checker.h"

namespace tessera::checker {
namespace {

using testing::HasSubstr;

Item item(int64_t value, uint64_t version, int64_t expires_at_ms = 0) {
  return {Value::integer(value), {0, version}, expires_at_ms};
}

class Planted : public testing::Test {
 protected:
  Planted() { history_.reserve(64); }

  // Each operation lasts from `at` to `at + 5`, on the wall clock too.
  Operation& add(Time at, tessera_op op, tessera_status status, const Item& result = {}) {
    return history_.emplace_back(Operation{.start = at,
                                           .end = at + 5,
                                           .clock_from_ms = at,
                                           .clock_to_ms = at + 5,
                                           .op = op,
                                           .status = status,
                                           .result = result});
  }

  Operation& get(Time at, const Item& seen) { return add(at, TESSERA_GET, TESSERA_OK, seen); }
  Operation& get_absent(Time at) { return add(at, TESSERA_GET, TESSERA_ABSENT); }

  Operation& put(Time at, const Item& written, tessera_status status = TESSERA_OK) {
    Operation& put = add(at, TESSERA_PUT, status);
    put.value = written.value;
    if (status == TESSERA_OK)
      put.result = {.version = written.version, .expires_at_ms = written.expires_at_ms};
    if (written.expires_at_ms != 0) put.expiry = TESSERA_EXPIRY_AT;
    put.expiry_ms = written.expires_at_ms;
    return put;
  }

  Operation& increment(Time at, tessera_status status, const Item& result = {}, uint64_t request_id = 0) {
    Operation& increment = add(at, TESSERA_INCREMENT, status, result);
    increment.delta = 1;
    increment.request_id = request_id;
    return increment;
  }

  static Operation& given(Operation& write, tessera_condition condition, uint64_t version = 0) {
    write.condition = condition;
    write.if_version = {0, version};
    return write;
  }

  std::string verdict(const Limits& limits = {}) const {
    return describe(check({{"key", history_}}, limits));
  }

 private:
  std::vector<Operation> history_;
};

TEST_F(Planted, StaleRead) {
  put(10, item(1, 1));
  put(20, item(2, 2));
  get(22, item(1, 1));
  ASSERT_EQ(verdict(), "");
  get(30, item(1, 1));
  EXPECT_EQ(verdict(),
            "key \"key\": a value was seen after another had replaced it:\n"
            "  [10, 15] client 0 put 1 -> ok v0.1\n"
            "  [20, 25] client 0 put 2 -> ok v0.2\n"
            "  [30, 35] client 0 get -> ok 1 v0.1\n");
}

TEST_F(Planted, ReadsThatGoBackInTime) {
  put(10, item(1, 1));
  put(20, item(2, 2)).end = 100;
  get(30, item(2, 2));
  ASSERT_EQ(verdict(), "");
  get(40, item(1, 1));
  EXPECT_THAT(verdict(), HasSubstr("after another had replaced it"));
}

TEST_F(Planted, ReadFromTheFuture) {
  get(10, item(1, 1));
  Operation& write = put(15, item(1, 1));
  ASSERT_EQ(verdict(), "");
  write.start = 16;
  EXPECT_THAT(verdict(), HasSubstr("before it could have"));
}

TEST_F(Planted, LostWrite) {
  put(10, item(1, 1));
  get_absent(12);
  ASSERT_EQ(verdict(), "");
  get_absent(20);
  EXPECT_THAT(verdict(), HasSubstr("absent after a write"));
}

TEST_F(Planted, TornValue) {
  put(10, item(1, 1));
  Operation& read = get(20, item(1, 1));
  ASSERT_EQ(verdict(), "");
  read.result.value = Value::of("half of each");
  EXPECT_THAT(verdict(), HasSubstr("one version has two values"));
  read.result.version.number = 2;
  EXPECT_THAT(verdict(), HasSubstr("no write could have left"));
}

TEST_F(Planted, DeletedValueReturns) {
  put(10, item(1, 1));
  add(20, TESSERA_DELETE, TESSERA_OK);
  get_absent(30);
  ASSERT_EQ(verdict(), "");
  get(40, item(1, 1));
  EXPECT_THAT(verdict(), HasSubstr("after another had replaced it"));
}

TEST_F(Planted, TwoDeletesOfOneValue) {
  put(10, item(1, 1));
  add(20, TESSERA_DELETE, TESSERA_OK);
  Operation& second = add(20, TESSERA_DELETE, TESSERA_ABSENT);
  ASSERT_EQ(verdict(), "");
  second.status = TESSERA_OK;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, WriteThatWasNotAppliedIsSeen) {
  Operation& write = put(10, item(1, 1), TESSERA_UNKNOWN);
  get_absent(20);
  get(1000, item(1, 1));
  ASSERT_EQ(verdict(), "");
  write.status = TESSERA_UNAVAILABLE;
  EXPECT_THAT(verdict(), HasSubstr("not applied was seen"));
}

TEST_F(Planted, UnknownWriteAppliesTwice) {
  put(10, item(1, 1), TESSERA_UNKNOWN);
  get(20, item(1, 1));
  put(30, item(2, 2));
  ASSERT_EQ(verdict(), "");
  get(40, item(1, 3));
  EXPECT_THAT(verdict(), HasSubstr("no write could have left"));
}

TEST_F(Planted, TwoWinnersOfOneVersion) {
  put(10, item(1, 1));
  given(put(20, item(2, 2)), TESSERA_IF_VERSION, 1);
  given(put(20, item(3, 3), TESSERA_CONFLICT), TESSERA_IF_VERSION, 1);
  ASSERT_EQ(verdict(), "");
  given(put(20, item(4, 4)), TESSERA_IF_VERSION, 1);
  EXPECT_THAT(verdict(), HasSubstr("two writes replaced the same version"));
}

TEST_F(Planted, TwoWinnersOfACreate) {
  given(put(10, item(1, 1)), TESSERA_IF_ABSENT);
  given(put(10, item(2, 2), TESSERA_CONFLICT), TESSERA_IF_ABSENT);
  ASSERT_EQ(verdict(), "");
  given(put(10, item(3, 3)), TESSERA_IF_ABSENT);
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, ConflictWithoutACause) {
  put(10, item(1, 1));
  Operation& write = given(put(20, item(2, 2), TESSERA_CONFLICT), TESSERA_IF_VERSION, 7);
  ASSERT_EQ(verdict(), "");
  given(write, TESSERA_IF_VERSION, 1);
  EXPECT_THAT(verdict(), HasSubstr("no order"));
  given(write, TESSERA_IF_PRESENT);
  EXPECT_THAT(verdict(), HasSubstr("absent after a write"));
}

TEST_F(Planted, VersionRepeats) {
  put(10, item(1, 1));
  add(20, TESSERA_DELETE, TESSERA_OK);
  ASSERT_EQ(verdict(), "");
  put(30, item(1, 1));
  EXPECT_THAT(verdict(), HasSubstr("two writes got the same version"));
}

TEST_F(Planted, ZeroVersionMatches) {
  put(10, item(1, 0));
  given(put(20, item(2, 2), TESSERA_CONFLICT), TESSERA_IF_VERSION, 0);
  ASSERT_EQ(verdict(), "");
  given(put(30, item(3, 3)), TESSERA_IF_VERSION, 0);
  EXPECT_THAT(verdict(), HasSubstr("condition cannot have held"));
}

TEST_F(Planted, IncrementIsLostOrDoubled) {
  increment(10, TESSERA_OK, item(1, 1));
  increment(20, TESSERA_UNKNOWN);
  Operation& last = increment(30, TESSERA_OK, item(3, 3));
  ASSERT_EQ(verdict(), "");
  for (const int64_t counter : {1, 4}) {
    last.result.value = Value::integer(counter);
    EXPECT_THAT(verdict(), HasSubstr("no order"));
  }
}

class StaleUpdate : public Planted {
 protected:
  // The verdict on an update that was shown the older of two values, which have these versions.
  std::string verdict_with(uint64_t older, uint64_t newer) {
    put(10, item(1, older));
    put(20, item(2, newer));
    Operation& update = put(30, item(3, 3));
    update.op = TESSERA_UPDATE;
    update.update_ran = update.shown_present = true;
    update.action = TESSERA_WRITE;
    update.shown = item(2, newer);
    EXPECT_EQ(verdict(), "");
    update.shown = item(1, older);
    return verdict();
  }
};

TEST_F(StaleUpdate, IsFoundByItsVersion) {
  EXPECT_THAT(verdict_with(1, 2), HasSubstr("after another had replaced it"));
}
TEST_F(StaleUpdate, IsFoundWithoutAVersion) { EXPECT_THAT(verdict_with(0, 0), HasSubstr("no order")); }

class PlantedKeep : public Planted {
 protected:
  Operation& keep(Time at, tessera_condition condition, const Item& shown) {
    Operation& update = given(add(at, TESSERA_UPDATE, TESSERA_CONFLICT), condition, shown.version.number);
    update.update_ran = true;
    update.shown_present = !shown.version.none();
    update.action = TESSERA_KEEP;
    update.shown = shown;
    return update;
  }
};

TEST_F(PlantedKeep, OfAStaleValueOnACondition) {
  put(10, item(1, 1));
  put(20, item(2, 2));
  Operation& update = keep(30, TESSERA_IF_PRESENT, item(2, 2));
  ASSERT_EQ(verdict(), "");
  update.shown = item(1, 1);
  EXPECT_THAT(verdict(), HasSubstr("no order"));
  add(29, TESSERA_DELETE, TESSERA_OK);  // Now the condition may have failed in a later attempt.
  EXPECT_EQ(verdict(), "");
}

TEST_F(PlantedKeep, WhoseConditionDidNotHold) {
  put(10, item(1, 1));
  Operation& update = keep(30, TESSERA_IF_VERSION, item(1, 1));
  ASSERT_EQ(verdict(), "");
  update.condition = TESSERA_IF_ABSENT;
  EXPECT_THAT(verdict(), HasSubstr("its condition did not hold"));
}

TEST_F(PlantedKeep, AfterItsRequestIdHasApplied) {
  put(10, item(1, 1)).request_id = 7;
  Operation& update = keep(30, TESSERA_IF_VERSION, item(1, 1));
  ASSERT_EQ(verdict(), "");
  update.request_id = 7;
  EXPECT_NE(verdict(), "");
}

TEST_F(PlantedKeep, OrARemovalThatConflictsWithNothing) {
  Operation& update = keep(30, TESSERA_IF_ABSENT, {});
  ASSERT_EQ(verdict(), "");
  update.action = TESSERA_REMOVE;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, ExpiresEarly) {
  put(10, item(1, 1, 100));
  get_absent(96);
  ASSERT_EQ(verdict(), "");
  get_absent(50);
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, ExpiringWriteMustComeLastAmongOverlappingOnes) {
  add(1, TESSERA_EXPIRE, TESSERA_UNKNOWN).expiry = TESSERA_EXPIRY_NEVER;
  for (const Time at : {2, 3, 4}) put(at, item(at + 10, 0), TESSERA_UNKNOWN);
  put(5, item(2, 6)).end = 15;
  get(16, item(2, 6));
  Operation& expiring = put(10, item(3, 0, 12));
  expiring.end = expiring.clock_to_ms = 50;
  put(11, item(4, 0)).end = 60;
  get(22, item(4, 7));
  put(30, item(5, 0));
  get_absent(70);
  ASSERT_EQ(verdict(), "");
  expiring.end = 28;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, ExpiredValueReturns) {
  put(10, item(1, 1, 100));
  get_absent(96);
  ASSERT_EQ(verdict(), "");
  get(110, item(1, 1, 100)).clock_from_ms = 0;
  EXPECT_THAT(verdict(), HasSubstr("after another had replaced it"));
}

TEST_F(Planted, NeverExpires) {
  put(10, item(1, 1, 100));
  get(99, item(1, 1, 100));
  ASSERT_EQ(verdict(), "");
  get(101, item(1, 1, 100));
  EXPECT_THAT(verdict(), HasSubstr("every clock had passed its expiry"));
}

TEST_F(Planted, IncrementDropsTheExpiry) {
  put(10, item(1, 1, 100));
  Operation& write = increment(20, TESSERA_OK, item(2, 2, 100));
  ASSERT_EQ(verdict(), "");
  write.result.expires_at_ms = 0;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, RequestIdAppliesTwice) {
  increment(10, TESSERA_UNKNOWN, {}, 7);
  Operation& retry = increment(20, TESSERA_OK, item(1, 1), 7);
  ASSERT_EQ(verdict(), "");
  retry.result = item(2, 2);
  EXPECT_THAT(verdict(), HasSubstr("no order"));
  increment(15, TESSERA_OK, item(1, 1), 7);
  EXPECT_THAT(verdict(), HasSubstr("one request id applied twice"));
}

TEST_F(Planted, RepeatOfARequestThatNeverApplied) {
  Operation& first = increment(10, TESSERA_UNKNOWN, {}, 7);
  increment(20, TESSERA_OK, {}, 7).repeated = true;
  ASSERT_EQ(verdict(), "");
  first.status = TESSERA_UNAVAILABLE;
  EXPECT_THAT(verdict(), HasSubstr("never applied was repeated"));
}

TEST_F(Planted, RepeatReturnsAnothersSum) {
  increment(10, TESSERA_OK, item(1, 1), 7);
  increment(20, TESSERA_OK, item(2, 2), 8);
  Operation& repeat = increment(30, TESSERA_OK, {.value = Value::integer(0)}, 7);
  repeat.repeated = true;
  ASSERT_EQ(verdict(), "");
  repeat.result.value = Value::integer(2);
  EXPECT_THAT(verdict(), HasSubstr("returned a sum"));
}

TEST_F(Planted, AnotherWriteIsTakenForARepeat) {
  increment(10, TESSERA_OK, item(1, 1), 7);
  Operation& refund = increment(20, TESSERA_SPENT, {}, 7);
  EXPECT_THAT(verdict(), HasSubstr("taken for another write"));
  refund.delta = -1;
  ASSERT_EQ(verdict(), "");
  refund.status = TESSERA_OK;
  refund.repeated = true;
  EXPECT_THAT(verdict(), HasSubstr("taken for a repeat"));
}

TEST_F(Planted, RepeatReturnsARivalsVersion) {
  increment(10, TESSERA_OK, item(1, 1), 7);
  put(20, item(5, 2));
  Operation& repeat = increment(30, TESSERA_OK, {}, 7);
  repeat.repeated = true;
  ASSERT_EQ(verdict(), "");
  repeat.result = item(5, 2);
  EXPECT_THAT(verdict(), HasSubstr("version of another write"));
}

TEST_F(Planted, ClientsWritesAreReordered) {
  put(10, item(1, 1)).client = 1;
  Operation& second = put(10, item(2, 2));
  get(20, item(1, 1));
  ASSERT_EQ(verdict(), "");
  second.client = 1;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, ADeleteRunsAfterItsClientsWriteWithAnId) {
  Operation& erase = add(10, TESSERA_DELETE, TESSERA_OK);
  increment(10, TESSERA_OK, {}, 7).client = 1;
  get_absent(20);
  ASSERT_EQ(verdict(), "");
  erase.client = 1;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, AnUnknownPutOutlivesItsClientsNextPut) {
  put(10, item(1, 1), TESSERA_UNKNOWN).client = 1;
  Operation& second = put(20, item(2, 2));
  get(30, item(1, 3));
  ASSERT_EQ(verdict(), "");
  second.client = 1;
  EXPECT_NE(verdict(), "");
}

TEST_F(Planted, AnUnknownIncrementOutlivesItsClientsRefusedDelete) {
  increment(10, TESSERA_UNKNOWN).client = 1;
  Operation& erase = add(20, TESSERA_DELETE, TESSERA_ABSENT);
  get_absent(30);
  get(40, item(1, 1));
  ASSERT_EQ(verdict(), "");
  erase.client = 1;
  EXPECT_THAT(verdict(), HasSubstr("no order"));
}

TEST_F(Planted, ALonePutIsToldThatItWasReplaced) {
  put(10, item(1, 0)).client = 1;
  Operation& rival = put(12, item(2, 2));
  ASSERT_EQ(verdict(), "");
  rival.start = 16;
  EXPECT_THAT(verdict(), HasSubstr("had no rival"));
}

TEST_F(Planted, AReplacedPutAnswersWithAnotherExpiry) {
  Operation& replaced = put(10, item(1, 0, 1010));
  replaced.client = 1;
  replaced.expiry = TESSERA_EXPIRY_AFTER;
  replaced.expiry_ms = 1000;
  put(12, item(2, 2));
  ASSERT_EQ(verdict(), "");
  replaced.result.expires_at_ms = 0;
  EXPECT_THAT(verdict(), HasSubstr("an expiry that it did not ask for"));
  get(11, item(1, 1, 1010));
  replaced.result = item(1, 1, 1010);
  ASSERT_EQ(verdict(), "");
  replaced.result.expires_at_ms = 1011;
  EXPECT_THAT(verdict(), HasSubstr("two values or expiries"));
}

TEST_F(Planted, APutWithNoVersionWasSeen) {
  put(10, {Value::of("one")}).client = 1;
  put(12, item(2, 2));
  ASSERT_EQ(verdict(), "");
  get(11, {Value::of("one"), {0, 1}});
  EXPECT_THAT(verdict(), HasSubstr("answered with no version was seen"));
}

TEST_F(Planted, GivingUpIsAFailure) {
  for (int64_t delta = 2; delta < 60; delta += 2) increment(10, TESSERA_UNKNOWN).delta = delta;
  get(20, item(101, 1));
  EXPECT_THAT(verdict({.steps = 100}), HasSubstr("could not decide"));
}

TEST(Scan, MustListAKeyThatWasPresentThroughout) {
  const Operation put{.end = 5, .op = TESSERA_PUT, .value = Value::of("v"), .status = TESSERA_OK};
  const auto verdict = [&](const std::vector<tessera_entry>& entries) {
    Scan scan({.op = TESSERA_SCAN, .key = {"a", 1}, .with_values = 1}, 1, 10);
    scan.add_page({.entries = entries.data(), .entry_count = entries.size()});
    History history{{"a1", {put}}, {"b1", {put}}};
    merge(history, scan.finish({"a1", "a2", "b1"}, 20, 20));
    return describe(check(history));
  };
  const tessera_entry present{{"a1", 2}, {"v", 1}};
  EXPECT_EQ(verdict({present}), "");
  EXPECT_THAT(verdict({}), HasSubstr("absent after a write"));
  EXPECT_THAT(verdict({{{"a1", 2}, {"w", 1}}}), HasSubstr("key \"a1\": no order"));
  EXPECT_THAT(verdict({present, {{"a\n", 2}, {"v", 1}}}), HasSubstr("key \"a\\x0a\": no order"));
}

TEST(Skew, ExcusesOnlyWhatTheClocksCouldExplain) {
  History history{{"key",
                   {{.end = 5, .op = TESSERA_PUT, .value = Value::of("v"), .status = TESSERA_OK},
                    {.start = 20, .end = 25, .status = TESSERA_ABSENT}}}};
  widen(history, 14, 0);
  EXPECT_EQ(check(history).size(), 1);
  widen(history, 1, 0);
  EXPECT_EQ(check(history).size(), 0);
}

}  // namespace
}  // namespace tessera::checker
