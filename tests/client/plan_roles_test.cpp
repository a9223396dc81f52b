#include <gmock/gmock.h>

#include <deque>

#include "client/write/plan.h"
#include "format/id_list.h"
#include "format/loss.h"

namespace tessera {
namespace {

using testing::ElementsAre;

// One key, whose record each plan replaces. The time is between 1 and 3 s.
class Key {
 public:
  Key() = default;
  explicit Key(Bytes value, int64_t expires_at_ms = 0) {
    add(TESSERA_PUT, value).expires_at_ms = expires_at_ms;
    run();
  }

  // An `id` of 0 is none.
  Submission& add(tessera_op op, Bytes value = "", uint64_t id = 0) {
    Submission& request = owned_.emplace_back(op, 0, Record{.key = "key", .value = value}, KeyHash("key", 0));
    request.keeps_expiry = op != TESSERA_PUT;
    request.has_id = id != 0;
    request.id.low = id;
    requests_.push_back(request);
    return request;
  }
  Submission& add(Role role, const Attempt& attempt, tessera_op op = TESSERA_GET, Bytes value = "",
                  uint64_t id = 0) {
    Submission& request = add(op, value, id);
    request.op = TESSERA_TRANSACTION;
    request.part = &parts_.emplace_back(Part{{}, role, op, &attempt});
    return request;
  }

  // Plans what has been added, carries that out, and returns the statuses.
  std::vector<tessera_status> run() {
    input.current = current_ ? &*current_ : nullptr;
    input.version = version();
    planned = make_plan(requests_, input);
    requests_.clear();
    const Plan& plan = planned.plan;
    if (plan.kind == Plan::Kind::kTombstone) current_.reset();
    if (plan.kind == Plan::Kind::kRecord) {
      const RecordCodec codec(0, ShardId{0});
      const Buffer frame = codec.encode_frame({.version = SlotVersion{++writes_},
                                               .blind = plan.blind,
                                               .ghost = plan.ghost,
                                               .expires_at_ms = plan.expires_at_ms,
                                               .key = "key",
                                               .value = plan.value,
                                               .request_ids = bytes_in(plan.ids),
                                               .kept_version = word_of(plan.kept_version),
                                               .extensions = plan.extensions ? plan.extensions.bytes() : ""});
      EXPECT_LE(frame.size(), largest_frame(input.max_value_bytes, input.max_request_ids));
      current_ = {frame, codec.decode(record_of_frame(frame.bytes()), RecordCodec::Place::kLog).value()};
    }
    std::vector<tessera_status> statuses;
    for (const Outcome& outcome : planned.outcomes) statuses.push_back(outcome.cause.status);
    return statuses;
  }
  tessera_status run(const auto&... request) {
    add(request...);
    return run().back();
  }
  tessera_status lease(Bytes owner, int64_t token, int64_t term_ms) {
    Submission& request = add(TESSERA_LEASE, owner);
    request.delta = token;
    request.expires_at_ms = term_ms;
    request.expiry_is_relative = true;
    return run().back();
  }

  bool has_record() const { return current_.has_value(); }
  const Record& record() const { return current_.value().record; }
  Guard guard() const { return guard_of(record()); }
  const Outcome& outcome() const { return planned.outcomes.back(); }
  tessera_version version() const {
    if (!current_) return {};
    return record().kept_version == Word{} ? tessera_version{1, writes_}
                                           : version_from(record().kept_version);
  }

  PlanInput input{.time = ClusterTime{1000, 3000},
                  .expired_through_ms = 1000,
                  .max_value_bytes = 4000,
                  .max_request_ids = 4,
                  .key_bytes = 3};
  Planned planned;

 private:
  std::optional<Fetched> current_;
  uint64_t writes_ = 0;
  std::deque<Part> parts_;
  std::deque<Submission> owned_;
  List<Submission> requests_;
};

// It changes a key besides its anchor.
Attempt attempt(uint64_t number = 1, tessera_version ticket = {}, Bytes other = "other") {
  Attempt made{
      .terms = {.id = {{9, TransactionId::kMark + number}}, .ticket = word_of(ticket), .anchor = "key"},
      .writes = true};
  append_key(made.decided_keys, other);
  return made;
}

TEST(Plan, ALockBesideAnotherIdSpendsNone) {
  Key key("old");
  const Attempt trade = attempt();
  key.add(TESSERA_PUT, "plain", 1);
  key.add(Role::kLock, trade, TESSERA_PUT, "new", 2);
  ASSERT_THAT(key.run(), ElementsAre(TESSERA_OK, TESSERA_OK));
  key.planned.plan.renew_ids(100'000);
  EXPECT_EQ(key.planned.plan.ids.size(), kEntriesOfAnId);
  ASSERT_EQ(key.run(Role::kCommit, trade, TESSERA_PUT, "new", 2), TESSERA_OK);
  EXPECT_FALSE(key.outcome().repeated);
  EXPECT_EQ(key.planned.plan.new_ids, kEntriesOfAnId) << "so a late commit renews it";
  EXPECT_EQ(key.record().value, "new");

  key.run(Role::kCollect, trade);
  key.run(Role::kLock, attempt(2), TESSERA_PUT, "again", 2);
  EXPECT_TRUE(key.outcome().repeated);
  EXPECT_TRUE(key.guard().empty());
}

TEST(Plan, ARestoreIntoLessRoomKeepsTheIdsAndDropsTheirNotes) {
  Key large;
  large.input.max_request_ids = 8;
  for (const uint64_t id : {1, 2, 3, 4}) large.run(TESSERA_PUT, "old", id);
  Key small;
  Submission& restore = small.add(TESSERA_PUT, "old");
  restore.forgets_ids = true;
  restore.restored_ids = large.record().request_ids;
  small.run();
  for (const uint64_t id : {1, 2, 3, 4}) {
    small.run(TESSERA_PUT, "new", id);
    EXPECT_TRUE(small.outcome().repeated) << id;
  }
  small.add(Role::kLook, attempt(), TESSERA_GET, "", 1).key_use = KeyUse::kWritten;
  EXPECT_THAT(small.run(), ElementsAre(TESSERA_SPENT)) << "nothing shows that it is the same write";
}

TEST(Plan, AnOldOrDeclinedAttemptCommitsNothing) {
  Key key("old");
  const Attempt trade = attempt(1, key.version());
  key.add(Role::kCommit, trade, TESSERA_PUT, "new", 2).outlasted_id = true;
  EXPECT_THAT(key.run(), ElementsAre(TESSERA_UNKNOWN));
  EXPECT_EQ(key.run(Role::kDecline, trade, TESSERA_GET, "", 2), TESSERA_CONFLICT);
  EXPECT_EQ(key.run(Role::kCommit, trade, TESSERA_PUT, "new", 2), TESSERA_CONFLICT);
  EXPECT_EQ(key.run(Role::kCommit, trade, TESSERA_PUT, "new", 3), TESSERA_OK);
}

TEST(Plan, ARefusalAheadOfACommitIsNotRepeatable) {
  Key key("old");
  const Attempt trade = attempt(1, key.version());
  key.add(TESSERA_PUT, "never").condition = TESSERA_IF_ABSENT;
  key.add(Role::kCommit, trade, TESSERA_DELETE, "", 2);
  ASSERT_THAT(key.run(), ElementsAre(TESSERA_CONFLICT, TESSERA_OK));
  EXPECT_FALSE(key.planned.outcomes[0].repeatable);
  EXPECT_TRUE(key.planned.outcomes[1].repeatable);
}

TEST(Plan, WritesBehindOneThatWaitsKeepTheirOrder) {
  Key key("old");
  const Attempt trade = attempt();
  key.run(Role::kIntent, trade, TESSERA_PUT, "new");
  EXPECT_FALSE(key.outcome().repeatable);
  key.add(TESSERA_PUT, "first");
  key.add(Role::kFinish, trade);
  key.add(TESSERA_PUT, "second");
  EXPECT_THAT(key.run(), ElementsAre(kMetIntent, TESSERA_OK, kMetIntent));
  EXPECT_EQ(key.record().value, "new");
  EXPECT_EQ(word_of(key.version()), trade.terms.id.word);
}

TEST(Plan, TheEndOfAnArchivedIntentSharesItsRecordWithNoOtherChange) {
  Key key("old");
  key.input.is_archived = true;
  const Attempt first = attempt();
  const Attempt second = attempt(2, version_from(first.terms.id.word));
  key.run(Role::kIntent, first, TESSERA_PUT, "new");
  key.add(Role::kFinish, first);
  key.add(TESSERA_DELETE);
  key.add(Role::kCommit, second, TESSERA_PUT, "newer");
  EXPECT_THAT(key.run(), ElementsAre(TESSERA_OK, kMetIntent, kMetIntent));
  EXPECT_EQ(key.record().value, "new");
}

TEST(Plan, RolesThatKeepTheValueKeepItsVersion) {
  Key key("old");
  const tessera_version before = key.version();
  const Attempt trade = attempt(1, before);
  for (const Role role : {Role::kIntent, Role::kUndo, Role::kLock, Role::kFinish, Role::kFence}) {
    key.run(role, trade, TESSERA_PUT, "new");
    EXPECT_EQ(key.planned.plan.kind, Plan::Kind::kRecord);
    EXPECT_TRUE(same_version(key.version(), before));
  }
  EXPECT_EQ(key.run(Role::kCommit, trade, TESSERA_PUT, "new"), kAborted);
}

TEST(Plan, AStepsLifeStartsWithItsAttempt) {
  Key key;
  Attempt trade = attempt();
  trade.lives_from_ms = 2900;
  Submission& step = key.add(Role::kIntent, trade, TESSERA_PUT, "new");
  step.expires_at_ms = 500;
  step.expiry_is_relative = true;
  key.run();
  key.run(Role::kFinish, trade);
  EXPECT_EQ(key.record().expires_at_ms, 3400);
  Submission& lone = key.add(Role::kAlone, trade, TESSERA_PUT, "alone");
  lone.expires_at_ms = 500;
  lone.expiry_is_relative = true;
  key.run();
  EXPECT_EQ(key.guard().expires_at_ms, 3500);
  key.run(Role::kAlone, attempt(2), TESSERA_PUT, "newer", 5);
  EXPECT_EQ(newest_id_end_s(key.record()), id_end_s(3000));
}

TEST(Plan, AValueOutlivesItsExpiryUnderAnIntentAndADecisionOutlivesTheValue) {
  Key key("7", 5000);
  const Attempt trade = attempt();
  key.run(Role::kLock, trade);
  key.input.expired_through_ms = 5000;
  EXPECT_EQ(key.run(TESSERA_DELETE), kMetIntent);
  EXPECT_EQ(key.record().value, "7");
  key.run(Role::kCommit, trade, TESSERA_GET, "", 5);
  EXPECT_TRUE(key.record().ghost && key.guard().has_decision_of(trade.terms.id));
  key.run(Role::kCollect, trade);
  EXPECT_EQ(key.record().expires_at_ms, int64_t{id_end_s(3000)} * 1000);
}

TEST(Plan, ALeaseLapsesByTheEarliestTime) {
  Key key;
  ASSERT_EQ(key.lease("ann", 0, 500), TESSERA_OK);
  const int64_t token = key.outcome().counter;
  EXPECT_EQ(key.outcome().expires_at_ms, 3500);
  key.input.time = {3499, 9000};
  EXPECT_EQ(key.lease("bo", 0, 500), TESSERA_CONFLICT);
  key.input.time = {3500, 9000};
  ASSERT_EQ(key.lease("bo", 0, 500), TESSERA_OK);
  const int64_t next_token = key.outcome().counter;
  EXPECT_GT(next_token, token);
  EXPECT_EQ(key.lease("", token, 500), TESSERA_CONFLICT);
  EXPECT_EQ(key.lease("", next_token, 1), TESSERA_OK);
  EXPECT_EQ(key.outcome().expires_at_ms, 9500) << "a renewal never shortens a term";
  EXPECT_EQ(key.lease("", next_token, 0), TESSERA_OK);
  EXPECT_EQ(key.lease("", next_token, 500), TESSERA_CONFLICT);
  ASSERT_EQ(key.lease("ann", 0, 500), TESSERA_OK);
  EXPECT_GT(key.outcome().counter, next_token);
  EXPECT_EQ(Key("gold").lease("ann", 0, 500), TESSERA_INVALID);
}

TEST(Plan, ALeasesTokenRisesAcrossAnyWriteWhileTheTimeStandsStill) {
  Key key;
  const Attempt trade = attempt();
  for (int64_t last = 0, turn = 0; turn < 6; ++turn) {
    ASSERT_EQ(key.lease("ann", 0, 500), TESSERA_OK);
    EXPECT_GT(key.outcome().counter, last);
    last = key.outcome().counter;
    if (turn % 3 == 1) key.run(TESSERA_PUT, "other");
    if (turn % 3 == 2) key.run(Role::kIntent, trade, TESSERA_DELETE);
    ASSERT_EQ(turn % 3 == 2 ? key.run(Role::kFinish, trade) : key.run(TESSERA_DELETE), TESSERA_OK);
  }
}

TEST(Plan, ALeasesTokenRisesAcrossARestoreWhileTheTimeStandsStill) {
  Key key;
  ASSERT_EQ(key.lease("ann", 0, 500), TESSERA_OK);
  const std::string ids_in_backup(key.record().request_ids);
  for (const Bytes restored_ids : {Bytes(), Bytes(ids_in_backup), Bytes(ids_in_backup)}) {
    const int64_t last = key.outcome().counter;
    Submission& restore = key.add(TESSERA_DELETE);
    restore.forgets_ids = true;
    restore.restored_ids = restored_ids;
    ASSERT_THAT(key.run(), ElementsAre(TESSERA_OK));
    ASSERT_EQ(key.lease("bo", 0, 500), TESSERA_OK);
    EXPECT_GT(key.outcome().counter, last);
  }
}

TEST(Plan, ALeaseThatHadLapsedAtALossIsNotRenewed) {
  Key key;
  ASSERT_EQ(key.lease("ann", 0, 500), TESSERA_OK);
  const int64_t token = key.outcome().counter;
  key.input.time = {4000, 4000};
  key.input.cluster_losses = uint64_t{3600} << kLossCountBits;
  EXPECT_EQ(key.lease("", token, 500), TESSERA_CONFLICT);
  key.input.cluster_losses = uint64_t{3400} << kLossCountBits;
  EXPECT_EQ(key.lease("", token, 500), TESSERA_OK);
}

TEST(Plan, ALeaseCanBeRenewedAndReleasedInFullMemory) {
  Key key;
  ASSERT_EQ(key.lease("ann", 0, 500), TESSERA_OK);
  const int64_t token = key.outcome().counter;
  key.input.memory_full = true;
  EXPECT_EQ(key.lease("", token, 900), TESSERA_OK);
  EXPECT_EQ(key.lease("", token, 0), TESSERA_OK);
}

TEST(Plan, OnlyTheLastWriteOfARecordGetsItsVersion) {
  Key key("0");
  const Attempt trade = attempt();
  key.add(TESSERA_PUT, "5");
  key.add(Role::kAlone, trade, TESSERA_INCREMENT).delta = 1;
  ASSERT_THAT(key.run(), ElementsAre(TESSERA_OK, TESSERA_OK));
  EXPECT_EQ(key.record().value, "6");
  const Outcome& put = key.planned.outcomes.front();
  EXPECT_TRUE(!put.wrote_last && put.version.slot == 0);
}

TEST(Plan, FullMemoryRefusesALockAndNoFinish) {
  Key key("old");
  Attempt trade = attempt();
  key.run(Role::kIntent, trade, TESSERA_PUT, "new");
  key.input.memory_full = true;
  key.run(Role::kFinish, trade);
  EXPECT_EQ(key.record().value, "new");
  trade = attempt(2);
  EXPECT_EQ(key.run(Role::kLock, trade), TESSERA_FULL);
  EXPECT_EQ(key.run(Role::kIntent, trade, TESSERA_DELETE), TESSERA_FULL);
  trade.only_deletes = true;
  for (const Role role : {Role::kLock, Role::kCommit, Role::kCollect})
    EXPECT_EQ(key.run(role, trade, TESSERA_DELETE), TESSERA_OK);
  EXPECT_FALSE(key.has_record());
}

TEST(Plan, TwoValuesShareTheLimit) {
  Key key(std::string(3000, 'o'));
  EXPECT_EQ(key.run(Role::kIntent, attempt(), TESSERA_PUT, std::string(3000, 'n')), TESSERA_INVALID);
  EXPECT_EQ(key.run(Role::kIntent, attempt(), TESSERA_PUT, std::string(1000, 'n')), TESSERA_OK);
}

TEST(Plan, DecisionsMustBeCollectedBeforeAWriteThatDoesNotFitBesideThem) {
  Key key("old");
  const std::string other(1024, 'k');
  const std::string largest(4000, 'v');
  EXPECT_EQ(key.run(Role::kCommit, attempt(1, key.version(), other), TESSERA_PUT, largest), TESSERA_INVALID);
  EXPECT_EQ(key.run(Role::kCommit, attempt(1, key.version(), other), TESSERA_PUT, "new"), TESSERA_OK);
  EXPECT_EQ(key.run(Role::kCommit, attempt(2, key.version()), TESSERA_PUT, largest), kCrowded);
  EXPECT_EQ(key.run(TESSERA_PUT, largest), kCrowded);
  key.run(Role::kCollect, attempt(1));
  EXPECT_EQ(key.run(TESSERA_PUT, largest), TESSERA_OK);
}

TEST(Plan, OnlyAWriteThatIgnoresThePastReplacesALostIntent) {
  Key key("7");
  const Attempt trade = attempt();
  key.run(Role::kIntent, trade, TESSERA_PUT, "8");
  key.add(Role::kGiveUp, trade);
  EXPECT_EQ(key.run(TESSERA_INCREMENT), TESSERA_LOST);
  const Attempt another = attempt(2);
  key.add(Role::kGiveUp, another);
  EXPECT_EQ(key.run(TESSERA_PUT, "9"), kMetIntent);
  key.add(Role::kGiveUp, trade);
  EXPECT_EQ(key.run(TESSERA_PUT, "9"), TESSERA_OK);
  EXPECT_TRUE(key.record().value == "9" && key.guard().empty());
}

TEST(Plan, APendingRecordIsAnnotatedAndExpiring) {
  Key key;
  const auto tells_everyone_to_read = [&key] {
    const Slot slot = key.record().to_slot(1, RecordAddress{64});
    return is_pending(key.record()) && slot.annotated() && slot.expires() && !slot.blind() &&
           !key.record().expired(INT64_MAX - 1);
  };
  const Attempt trade = attempt();
  key.run(Role::kLock, trade);
  EXPECT_TRUE(key.record().ghost && tells_everyone_to_read());
  key.run(Role::kCommit, trade, TESSERA_PUT, "new");
  EXPECT_TRUE(tells_everyone_to_read());
  for (const tessera_op op : {TESSERA_PUT, TESSERA_DELETE}) {
    key.run(op);
    EXPECT_TRUE(tells_everyone_to_read() && key.guard().has_decision_of(trade.terms.id));
  }
}

}  // namespace
}  // namespace tessera
