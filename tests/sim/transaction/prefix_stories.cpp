// Transactions in a cluster that archives only some keys. Those of "gold:" always are, those of "match:"
// never are, and those of "order:" change.
#include <fmt/format.h>

#include "sim/archives.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

// A view is on the servers this long after its commit.
constexpr Duration kUntilPublished = 100ms;

tessera_request with_id(Bytes id) { return {.request_id = {id.data(), id.size()}}; }

tessera_request adding(Bytes key, int64_t delta) {
  tessera_request request = step(TESSERA_INCREMENT, key);
  request.delta = delta;
  return request;
}

// No key stands for all.
void sync(Trader& trader, Bytes key = {}) {
  tessera_request request = step(TESSERA_SYNC, key);
  request.count = key.empty() ? 1 : 0;
  const Answer answer = trader.call(request);
  expect(answer.status == TESSERA_OK, "a sync succeeds: " + answer.message);
}

void begin_with(Stage& stage, std::vector<std::string> prefixes) {
  start_archiving(stage, std::move(prefixes));
  stage.world.run_for(kUntilPublished);
}

void choose(Stage& stage, const std::vector<std::string>& prefixes) {
  stage.edit([&](Spec& spec) { spec.archiving.prefixes = prefixes; });
}

void choose_and_wait(Stage& stage, const std::vector<std::string>& prefixes) {
  choose(stage, prefixes);
  stage.await("every shard has the prefixes", [&] {
    return std::ranges::all_of(
        stage.views(), [&](const auto& each) { return each.second.spec.archiving.prefixes == prefixes; });
  });
  stage.world.run_for(kUntilPublished);
}

void expect_on_disk(Stage& stage, const std::string& key, const std::string& value) {
  for (ArchiverProcess& archiver : stage.archivers)
    expect(archiver.after_power_cut(stage.view())[key].value == value, "a power cut keeps what was synced");
}

void a_purchase_checks_another_key(Stage& stage) {
  begin_with(stage, {"gold:"});
  Trader trader(stage);
  const tessera_request check = step(TESSERA_GET, "match:banned");
  const tessera_request gems = adding("gold:gems", 1);
  expect(trader.call({check, gems}, with_id("first")).status == TESSERA_INVALID &&
             trader.get("gold:gems").empty(),
         "it is refused if a power cut would take its id");
  expect(trader.call(Steps{check, gems}).status == TESSERA_OK, "it works without an id");
  expect(trader.call({gems, check}, with_id("second")).status == TESSERA_OK, "it works in the other order");
  sync(trader, "gold:gems");
  const ArchivedKey kept = stage.archivers[0].after_power_cut(stage.view())["gold:gems"];
  expect(kept.value == "2" && kept.request_ids == 1, "both purchases are on disk, with the id");

  expect(trader.call({step(TESSERA_GET, "gold:gems"), adding("match:level", 1)}, with_id("level")).status ==
                 TESSERA_INVALID &&
             trader.get("match:level").empty(),
         "it is refused if a power cut would take its change, and leave its id");

  const Steps order{check, adding("order:count", 1)};
  expect(trader.call(order, with_id("third")).status == TESSERA_OK, "it works if no key is archived");
  choose_and_wait(stage, {"gold:", "order:"});
  expect(trader.call(order, with_id("third")).repeated, "its repeat is no refusal under new prefixes");
}

void a_function_locks_a_busy_key_first(Stage& stage) {
  begin_with(stage, {"gold:"});
  Trader owner(stage);
  Trader rival(stage);
  const std::string busy = key_in(stage, 0, "match:");
  const std::string purse = key_in(stage, 1, "gold:");
  rival.on_answer = [&](const Answer&) { rival.submit(step(TESSERA_PUT, busy, "state")); };
  rival.submit(step(TESSERA_PUT, busy, "state"));
  const auto pay = [](void* count, tessera_item* const* items, size_t) {
    const std::string& value = *static_cast<std::string*>(count);
    items[1]->value = {value.data(), value.size()};
    items[1]->action = TESSERA_WRITE;
    return TESSERA_WRITE;
  };
  bool has_locked = false;
  const ProbeWatch watch(
      [&](std::string_view probe) { has_locked |= probe == "transaction read under locks"; });
  std::string count;
  while (!has_locked) {
    count += '|';
    expect(count.size() < 100, "the function comes to lock its keys");
    expect(owner.call({step(TESSERA_GET, busy), step(TESSERA_GET, purse)},
                      {.update_context = &count, .transaction = pay})
                   .status == TESSERA_OK,
           "it commits");
  }
  owner.kill();
  rival.on_answer = nullptr;
  sync(rival, purse);
  expect_on_disk(stage, purse, count);
}

void an_anchors_prefix_goes_before_its_trade_is_finished(Stage& stage) {
  begin_with(stage, {"gold:", "order:"});
  Trader trader(stage);
  const std::string purse = key_in(stage, 1, "gold:");
  trader.commit_and_die(count_both(key_in(stage, 0, "order:"), purse));
  choose_and_wait(stage, {"gold:"});
  sync(trader, purse);
  expect_on_disk(stage, purse, "1");
}

void a_trader_has_not_heard_of_the_prefixes(Stage& stage) {
  begin_with(stage, {"gold:", "order:"});
  Trader reader(stage);
  const std::string order = key_in(stage, 0, "order:");
  const std::string purse = key_in(stage, 1, "gold:");
  // The intent tells of the new view, which comes in time unless the trader asks a server that it must dial.
  for (int race = 0; race < 8; ++race) {
    Trader trader(stage);
    const Steps steps = trader.prepare({order, purse});
    choose_and_wait(stage, {"gold:"});
    sync(reader, purse);
    expect(trader.call(steps).status == TESSERA_INVALID, "the trade goes by the new prefixes");
    choose_and_wait(stage, {"gold:", "order:"});
  }
}

void one_keeper_hears_of_a_prefix_late(Stage& stage) {
  begin_with(stage, {"gold:"});
  const KeeperProcess& late = *give_each_shard_a_keeper(stage)[1];
  const std::string paid = key_in(stage, 0, "order:paid");
  const std::string sent = key_in(stage, 1, "order:sent");
  Trader trader(stage);
  sync(trader, key_in(stage, 1, "gold:"));
  expect(trader.call(count_both(paid, sent)).status == TESSERA_OK, "the trade commits");

  stage.network.block(stage.etcd.machine(), late.machine);
  choose(stage, {"gold:", "order:"});
  stage.await("one shard has the prefix", [&] { return stage.view().spec.archiving.keeps(paid); });
  stage.world.run_for(50ms);
  Trader reader(stage);
  const Stage::Pending synced = reader.submit(step(TESSERA_SYNC, paid));
  stage.world.run_until([&] { return synced->has_value(); }, 1s);
  stage.network.unblock(stage.etcd.machine(), late.machine);
  expect(stage.finish(synced).status == TESSERA_OK, "the sync succeeds");
  expect_on_disk(stage, sent, "1");
}

// Traders who never pause. Purses, offers and receipts add up to zero, and the orders to what was spent.
class Fair {
 public:
  explicit Fair(Stage& stage) : stage_(stage) {
    for (uint32_t number = 0; number < 6; ++number) {
      purses_.push_back(key_in(stage, number % 2, fmt::format("gold:purse{}.", number)));
      matches_.push_back(key_in(stage, number % 2, fmt::format("match:{}.", number)));
    }
    for (int count = 0; count < 4; ++count) stalls_.emplace_back(stage);
    for (Stall& stall : stalls_) {
      stall.trader.on_answer = [this, &stall](const Answer& answer) { go_on(stall, answer); };
      go_on(stall, {});
    }
  }

  // The receipts of the sales that have been answered.
  const std::vector<std::string>& receipts() const { return receipts_; }

  static void judge(ArchivedKeys found, std::span<const std::string> synced) {
    std::map<std::string, int64_t> sums;
    for (const auto& [key, state] : found)
      sums[key.substr(0, key.find_first_of("0123456789"))] += state.absent ? 0 : std::stoll(state.value);
    expect(sums["gold:purse"] + sums["gold:offer"] + sums["gold:receipt"] == 0, "no trade or sale is split");
    expect(sums["order:"] == 0 || sums["order:"] == sums["gold:spent"], "no purchase is split");
    for (const std::string& receipt : synced) expect(found[receipt].value == "1", "a synced sale is kept");
  }

 private:
  struct Stall {
    explicit Stall(Stage& stage) : trader(stage) {}

    Trader trader;
    std::string offer;  // These two are being made.
    std::string receipt;
  };

  void go_on(Stall& stall, const Answer& last) {
    Dice& dice = stage_.world.dice;
    const std::string number = std::to_string(++begun_);
    const std::string offer = std::exchange(stall.offer, {});
    if (std::string receipt = std::exchange(stall.receipt, {}); !receipt.empty() && last.status == TESSERA_OK)
      receipts_.push_back(std::move(receipt));
    const size_t payer = dice.below(purses_.size());
    const std::string order = fmt::format("order:{}", payer);
    const std::string spent = fmt::format("gold:spent{}", payer);
    Steps steps;
    if (!offer.empty() && last.status == TESSERA_OK) {
      steps = {adding(stall.receipt = "gold:receipt" + number, 1), step(TESSERA_DELETE, offer)};
    } else if (const uint64_t kind = dice.below(8); kind == 0) {
      steps = {adding(purses_[payer], -1), step(TESSERA_PUT, stall.offer = "gold:offer" + number, "1")};
      steps.back().expiry = TESSERA_EXPIRY_AFTER;
      steps.back().expiry_ms = 55'000;
    } else if (kind == 1) {
      steps = {adding(order, 1), adding(spent, 1)};
    } else if (kind < 5) {
      steps = {step(TESSERA_GET, purses_[payer]), step(TESSERA_PUT, dice.among(matches_), "joined")};
    } else {
      steps = {adding(purses_[payer], -1), adding(purses_[(payer + 1) % purses_.size()], 1),
               step(TESSERA_GET, dice.among(matches_))};
    }
    std::swap(steps.front(), steps[dice.below(steps.size())]);
    stall.trader.submit(steps, dice.below(2) == 0 ? with_id(number) : tessera_request{});
  }

  Stage& stage_;
  std::vector<std::string> purses_;
  std::vector<std::string> matches_;
  std::vector<std::string> receipts_;
  uint64_t begun_ = 0;
  std::deque<Stall> stalls_;
};

void a_fair_outlasts_power_cuts(Stage& stage) {
  begin_with(stage, {"gold:"});
  Trader clerk(stage);
  sync(clerk);
  const Fair fair(stage);
  std::vector<std::string> synced;
  for (uint32_t round = 0; round < 20; ++round) {
    if (round == 2) choose(stage, {"gold:", "order:"});
    if (round == 5) choose(stage, {"gold:"});
    // The keeper's passes over one shard stand still.
    stage.hold(stage.keeper(), copy_of(stage, round % 2));
    for (int cuts = 0; cuts < 8; ++cuts) {
      if (cuts == 4) stage.release(stage.keeper(), copy_of(stage, round % 2));
      const Duration span = stage.world.dice.any_scale(1ms, 15ms);
      for (int part = 0; part < 2; ++part) {
        stage.world.run_for(span / 2);
        for (ArchiverProcess& archiver : stage.archivers)
          Fair::judge(archiver.after_power_cut(stage.view()), synced);
      }
    }
    synced = fair.receipts();
    sync(clerk);
  }
  expect(!synced.empty(), "some offers are sold");
}

}  // namespace

std::vector<Story> prefix_stories() {
  constexpr Stage::Cast kRoomy{.servers = 10,
                               .slots = 1024,
                               .log_bytes = 512 * kKiB,
                               .log_unit_bytes = 4 * kKiB,
                               .groups = 2,
                               .shards = 2,
                               .extent_bytes = 32 * kKiB,
                               .region_bytes = 4 * kMiB};
  return {
      {"AnArchivedPurchaseChecksAnotherKey",
       a_purchase_checks_another_key,
       kTwoGroups,
       {"id_outlives_change"}},
      {"AFunctionLocksABusyKeyBeforeAnArchivedOne",
       a_function_locks_a_busy_key_first,
       kTwoGroups,
       {"any_key_anchors"}},
      {"AnAnchorsPrefixGoesBeforeItsTradeIsFinished",
       an_anchors_prefix_goes_before_its_trade_is_finished,
       kTwoGroups,
       {"base_takes_any_intent"}},
      {"ATraderHasNotHeardOfThePrefixes",
       a_trader_has_not_heard_of_the_prefixes,
       kTwoGroups,
       {"prefixes_of_an_old_view"}},
      {"OneKeeperHearsOfAPrefixLate", one_keeper_hears_of_a_prefix_late, kTwoGroups, {"line_mixes_prefixes"}},
      {"AFairOfArchivedAndOtherKeysOutlastsPowerCuts",
       a_fair_outlasts_power_cuts,
       kRoomy,
       {"no_delete_is_a_finish"}},
  };
}

}  // namespace tessera::sim
