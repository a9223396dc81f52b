// Each kind of request against each promise that all kinds share. The client is cut off after each of its
// messages in turn.
#include <gtest/gtest.h>

#include "sim/archives.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

constexpr uint32_t kTimeoutMs = 300;
constexpr Stage::Cast kCast{.log_bytes = 64 * kKiB, .log_unit_bytes = 2 * kKiB};

enum class Use : uint8_t { kOther, kWritesOneKey, kWritesTwoKeys };

// Each that writes changes "key", which begins as "1".
struct Kind {
  const char* name;
  tessera_op op;
  Use use;
  bool has_function = false;
};

constexpr std::array kKinds{
    Kind{"Put", TESSERA_PUT, Use::kWritesOneKey},
    Kind{"Delete", TESSERA_DELETE, Use::kWritesOneKey},
    Kind{"Increment", TESSERA_INCREMENT, Use::kWritesOneKey},
    Kind{"Expire", TESSERA_EXPIRE, Use::kWritesOneKey},
    Kind{"Update", TESSERA_UPDATE, Use::kWritesOneKey},
    Kind{"Commit", TESSERA_TRANSACTION, Use::kWritesTwoKeys},
    Kind{"Transact", TESSERA_TRANSACTION, Use::kWritesTwoKeys, true},
    Kind{"Lease", TESSERA_LEASE, Use::kWritesOneKey},
    Kind{"Mark", TESSERA_MARK, Use::kOther},
    Kind{"Get", TESSERA_GET, Use::kOther},
    Kind{"Scan", TESSERA_SCAN, Use::kOther},
    Kind{"Snapshot", TESSERA_TRANSACTION, Use::kOther},
    Kind{"CounterAdd", TESSERA_COUNTER_ADD, Use::kOther},
    Kind{"CounterGet", TESSERA_COUNTER_GET, Use::kOther},
    Kind{"CounterErase", TESSERA_COUNTER_DELETE, Use::kOther},
    Kind{"Sync", TESSERA_SYNC, Use::kOther},
};
constexpr size_t kKindsWithIds = 7;
constexpr size_t kKindsThatWrite = 8;

tessera_action write_two(void* /*context*/, tessera_item* item) {
  item->value = {"2", 1};
  item->action = TESSERA_WRITE;
  return TESSERA_WRITE;
}

// Only among several shards does a sync read its key, and go on to the others.
Stage::Cast cast_for(Kind kind) {
  Stage::Cast cast = kCast;
  if (kind.op == TESSERA_SYNC) cast.shards = 2;
  return cast;
}

// A cluster with a client that is about to make one kind of request.
class Cell {
 public:
  Cell(size_t kind, uint64_t seed) : stage(seed, cast_for(kKinds[kind])), kind_(kKinds[kind]) {
    if (kind_.op == TESSERA_SYNC) {
      start_archiving(stage, {""});
      EXPECT_EQ(stage.finish(submit()).status, TESSERA_OK);
    }
    if (kind_.op != TESSERA_LEASE && kind_.op != TESSERA_MARK) game.call(step(TESSERA_PUT, "key", "1"));
    before = game.get("key");
  }

  Stage::Pending submit(Bytes id = {}, uint32_t timeout_ms = 0) {
    tessera_request request = step(kind_.op, "key", "2");
    request.request_id = {id.data(), id.size()};
    request.timeout_ms = timeout_ms;
    request.update = write_two;
    if (kind_.op == TESSERA_EXPIRE || kind_.op == TESSERA_LEASE || kind_.op == TESSERA_MARK) {
      request.expiry = TESSERA_EXPIRY_AFTER;
      request.expiry_ms = kind_.op == TESSERA_EXPIRE ? -60'000 : 60'000;
    }
    if (kind_.op != TESSERA_TRANSACTION) return game.submit(request);
    if (kind_.has_function) {
      request.transaction = [](void* context, tessera_item* const* items, size_t /*count*/) {
        write_two(context, items[0]);
        return write_two(context, items[1]);
      };
    }
    const tessera_op op = kind_.use == Use::kOther || kind_.has_function ? TESSERA_GET : TESSERA_INCREMENT;
    return game.submit({step(op, "anchor"), step(op, "key")}, request);
  }

  // The client hears nothing more once it has sent so many messages, and gives up its connections.
  Answer call_and_fall_deaf(int messages, Bytes id = {}) {
    const Duration began = stage.world.now();
    const Stage::Pending pending = submit(id, kTimeoutMs);
    was_cut_short = game.until_messages(messages);
    for (const ServerProcess& server : stage.servers) stage.hold(server, game);
    const Answer answer = stage.finish(pending);
    EXPECT_LE((stage.world.now() - began) / 1ms, kTimeoutMs + 5) << "after " << messages << " messages";
    stage.world.run_for(1500ms);
    for (const ServerProcess& server : stage.servers) stage.release(server, game);
    return answer;
  }

  // A replay applies whatever still can be.
  std::string value_after_a_failover() {
    stage.home().kill();
    stage.until_failover();
    stage.world.run_for(1s);
    return Trader(stage).get("key");
  }

  Stage stage;
  Trader game{stage, {.silence = 1s}};
  std::string before;
  bool was_cut_short = true;

 private:
  Kind kind_;
};

class Table : public testing::TestWithParam<size_t> {
 protected:
  static void after_each_message(const std::function<void(Cell&, int messages)>& test) {
    for (int messages = 1, goes_on = 1; goes_on != 0; ++messages) {
      SCOPED_TRACE(fmt::format("after {} messages", messages));
      Cell cell(GetParam(), messages);
      test(cell, messages);
      goes_on = cell.was_cut_short ? 1 : 0;
    }
  }
};
class AnyRequest : public Table {};
class AnyWrite : public Table {};
class AnyWriteWithAnId : public Table {};

TEST_P(AnyRequest, HasOneResultByItsDeadline) {
  after_each_message([](Cell& cell, int messages) {
    int results = 0;
    cell.game.on_answer = [&](const Answer&) { ++results; };
    cell.call_and_fall_deaf(messages);
    cell.stage.world.run_for(5s);
    EXPECT_EQ(results, 1);
    EXPECT_EQ(cell.game.store().in_flight(), 0);
    EXPECT_TRUE(cell.game.store().is_tidy());
  });
}

TEST_P(AnyWrite, HasATrueOutcomeWhichTheNextRequestMakesFinal) {
  const tessera_request refused = step(TESSERA_PUT, "key", "never", {1, 1});
  const std::array<std::function<Answer(Trader&)>, 3> nexts{
      [](Trader& game) { return game.call(step(TESSERA_GET, "key")); },
      [&](Trader& game) { return game.call(refused); },
      [](Trader& game) { return game.call({refused_put(game.machine.name), step(TESSERA_DELETE, "key")}); }};
  for (const auto& next : nexts) {
    SCOPED_TRACE(fmt::format("next request {}", &next - nexts.data()));
    int unknown = 0;
    after_each_message([&](Cell& cell, int messages) {
      const tessera_status status = cell.call_and_fall_deaf(messages).status;
      EXPECT_LE(next(cell.game).status, TESSERA_CONFLICT);
      const std::string seen = Trader(cell.stage).get("key");
      if (status != TESSERA_UNKNOWN) EXPECT_EQ(seen != cell.before, status == TESSERA_OK);
      EXPECT_EQ(cell.value_after_a_failover(), seen);
      unknown += status == TESSERA_UNKNOWN ? 1 : 0;
    });
    EXPECT_GT(unknown, 0);
  }
}

TEST_P(AnyWrite, KeepsItsPlaceBehindADeadClientsIntent) {
  Cell cell(GetParam(), 1);
  Trader rival(cell.stage);
  rival.submit(count_both("another anchor", "key"));
  cell.stage.await("the key has an intent", [&] {
    return has_guard(cell.stage, 0, [](const Guard& guard) { return guard.intent && guard.intent->changes; });
  });
  rival.kill();
  const Stage::Pending first = cell.submit();
  cell.stage.world.run_for(10ms);
  const tessera_request last = step(TESSERA_PUT, "key", "last");
  // Transactions have an order only with each other.
  kKinds[GetParam()].use == Use::kWritesOneKey ? cell.game.call(last) : cell.game.call(Steps{last});
  EXPECT_EQ(cell.stage.finish(first).status, TESSERA_OK);
  EXPECT_EQ(cell.game.get("key"), "last");
}

TEST_P(AnyWriteWithAnId, IsAppliedOnce) {
  after_each_message([](Cell& cell, int messages) {
    cell.call_and_fall_deaf(messages, "order");
    EXPECT_EQ(cell.stage.finish(cell.submit("order")).status, TESSERA_OK);
    const tessera_op op = kKinds[GetParam()].op;
    EXPECT_EQ(cell.game.get("key"), op == TESSERA_DELETE || op == TESSERA_EXPIRE ? "" : "2");
    cell.game.call(step(TESSERA_PUT, "key", "7"));
    EXPECT_TRUE(cell.stage.finish(cell.submit("order")).repeated);
    EXPECT_EQ(cell.value_after_a_failover(), "7");
  });
}

std::string name_of(const testing::TestParamInfo<size_t>& kind) { return kKinds[kind.param].name; }

INSTANTIATE_TEST_SUITE_P(, AnyRequest, testing::Range<size_t>(0, kKinds.size()), name_of);
INSTANTIATE_TEST_SUITE_P(, AnyWrite, testing::Range<size_t>(0, kKindsThatWrite), name_of);
INSTANTIATE_TEST_SUITE_P(, AnyWriteWithAnId, testing::Range<size_t>(0, kKindsWithIds), name_of);

}  // namespace
}  // namespace tessera::sim
