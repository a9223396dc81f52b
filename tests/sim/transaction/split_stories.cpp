// Transactions whose keys are dealt to different shards while they run.
#include <deque>

#include "sim/splits.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

int number_in(Bytes counter) { return counter.empty() ? 0 : std::stoi(std::string(counter)); }

tessera_action count_all(void* context, tessera_item* const* items, size_t count) {
  auto& values = *static_cast<std::array<std::string, 3>*>(context);
  for (size_t i = 0; i < count; ++i) {
    values.at(i) = std::to_string(number_in({items[i]->value.data, items[i]->value.size}) + 1);
    items[i]->value = {values.at(i).data(), values.at(i).size()};
    items[i]->action = TESSERA_WRITE;
  }
  return TESSERA_WRITE;
}

// Traders that add one to each of three counters at once, in any order, and read them.
class Fair {
 public:
  explicit Fair(Stage& stage) : stage_(stage) {
    traders.emplace_back(stage, ClientSettings{.silence = 1s, .remembered_keys = 1});
    traders.emplace_back(stage,
                         ClientSettings{.silence = 1s, .value_cache_bytes = kMiB, .remembered_keys = 256});
    traders.emplace_back(stage, ClientSettings{.silence = 1s, .remembered_keys = 256});
  }

  void trade_until(const std::function<bool()>& done) {
    for (const Duration end = stage_.world.now() + 60s; !done();) {
      expect(stage_.world.now() < end, "the story goes on");
      for (Trader& trader : traders) {
        if (trader.machine.paused() || std::ranges::count(orders_, &trader, &Order::trader) > 3) continue;
        for (uint64_t more = stage_.world.dice.below(4); more > 0; --more) order(trader);
      }
      stage_.world.run_until(done, stage_.world.dice.any_scale(100us, 20ms));
      std::erase_if(orders_, judge);
    }
  }

  void restart(Trader& trader) {
    trader.kill();
    for (const Order& each : orders_) {
      if (!*each.answer && each.trader == &trader) *each.answer = Answer{.status = TESSERA_UNKNOWN};
    }
    trader.reopen();
  }

  void close() {
    for (const Order& each : orders_) stage_.finish(each.answer);
    std::erase_if(orders_, judge);
    // By then keepers have cleared up whatever was abandoned.
    stage_.world.run_for(6s);
    Trader auditor(stage_);
    for (const Triple& triple : triples_) {
      std::string values;
      for (const std::string& key : triple.keys) values += auditor.get(key);
      check_all(triple, triple.applied, values);
    }
  }

  std::list<Trader> traders;

 private:
  struct Triple {
    std::array<std::string, 3> keys;
    int applied = 0;
    int perhaps = 0;  // Trades that are under way, or have ended as unknown.
  };
  enum class Kind : uint8_t { kBatch, kFunction, kSnapshot, kGet, kRewrite };
  struct Order {
    Trader* trader;
    Triple* triple;
    Kind kind;
    int applied_before;
    Stage::Pending answer;
  };

  void order(Trader& trader) {
    auto& dice = stage_.world.dice;
    if (triples_.empty() || (triples_.size() < 60 && dice.one_in(10))) {
      const std::string name = fmt::format("bag{}.", triples_.size());
      triples_.push_front({{name + 'a', name + 'b', name + 'c'}});
    }
    // The newest are the busiest.
    Triple& triple = triples_[dice.below(1 + dice.below(triples_.size()))];
    const auto kind = static_cast<Kind>(dice.below(triple.applied > 0 ? 5 : 4));
    Steps steps;
    for (uint64_t i = 0, first = dice.below(3); i < 3; ++i)
      steps.push_back(
          step(kind == Kind::kBatch ? TESSERA_INCREMENT : TESSERA_GET, triple.keys[(first + i) % 3]));
    if (kind == Kind::kRewrite) steps.front().op = TESSERA_INCREMENT;  // By nothing.
    triple.perhaps += kind <= Kind::kFunction ? 1 : 0;
    const tessera_request function{.update_context = &values_, .transaction = count_all};
    orders_.push_back({&trader, &triple, kind, triple.applied,
                       kind >= Kind::kGet
                           ? trader.submit(steps.front())
                           : trader.submit(steps, kind == Kind::kFunction ? function : tessera_request{})});
  }

  // Returns whether it has ended.
  static bool judge(const Order& order) {
    const std::optional<Answer>& answer = *order.answer;
    if (!answer) return false;
    expect(answer->status <= TESSERA_ABSENT || answer->status == TESSERA_BUSY ||
               answer->status == TESSERA_UNAVAILABLE || answer->status == TESSERA_UNKNOWN,
           "a request succeeds, or meets a fault: " + answer->message);
    if (order.kind <= Kind::kFunction) {
      order.triple->applied += answer->status == TESSERA_OK ? 1 : 0;
      order.triple->perhaps -= answer->status == TESSERA_UNKNOWN ? 0 : 1;
    } else if (answer->status <= TESSERA_ABSENT && order.kind != Kind::kRewrite) {
      (order.kind == Kind::kGet ? check : check_all)(*order.triple, order.applied_before, answer->value);
    }
    return true;
  }

  // The three values are end to end.
  static void check_all(const Triple& triple, int least, const std::string& values) {
    const std::string first = values.substr(0, values.size() / 3);
    expect(values == first + first + first, "a trade is on all its keys or on none: " + values);
    check(triple, least, first);
  }

  static void check(const Triple& triple, int least, const std::string& value) {
    const int count = number_in(value);
    expect(count >= least, "an acknowledged trade is seen");
    expect(count <= triple.applied + triple.perhaps, "no trade is applied twice, or after its refusal");
  }

  Stage& stage_;
  std::deque<Triple> triples_;
  std::array<std::string, 3> values_;
  std::vector<Order> orders_;
};

// In each of the three splits, one fault comes at a random step.
void shards_split_under_trades(Stage& stage) {
  auto& dice = stage.world.dice;
  Fair fair(stage);
  const auto trade_for = [&](Duration time) {
    fair.trade_until([&, end = stage.world.now() + time] { return stage.world.now() >= end; });
  };
  if (dice.one_in(2)) stage.add_keeper();
  ask_for_shards(stage, 4);
  std::optional<std::string_view> awaited;
  const ProbeWatch watch([&](std::string_view probe) {
    if (probe == awaited) awaited.reset();
  });
  for (bool may_crash = true; stage.views().size() < 4;) {
    awaited = dice.pick<std::string_view>(
        {"extents given", "planned pause begins", "child's log given", "child born"});
    fair.trade_until([&] { return !awaited || stage.views().size() == 4; });
    trade_for(dice.any_scale(1us, 20ms));
    Trader& trader = *std::next(fair.traders.begin(), static_cast<int>(dice.below(3)));
    switch (dice.below(6)) {
      case 0:
        if (std::exchange(may_crash, false))
          copy_of(stage, dice.below(stage.views().size()), dice.below(2)).kill();
        break;
      case 1:
        stage.replace_keeper();
        break;
      case 2:
        fair.restart(trader);
        break;
      case 3:
        trader.machine.pause();
        trade_for(dice.any_scale(1ms, 4s));
        trader.machine.resume();
        break;
      case 4:
        trader.may_be_busy = true;
        trader.freeze();
        trade_for(dice.any_scale(1ms, 4s));
        trader.thaw();
        break;
      default:
        stage.network.break_connection(trader.machine, dice.any_scale(1us, 1s));
    }
  }
  trade_for(300ms);
  fair.close();
  stage.await_whole();
}

}  // namespace

std::vector<Story> transaction_split_stories() {
  return {{"ShardsSplitUnderTrades",
           shards_split_under_trades,
           {.fold_age_ms = 20,
            .open_chunk_ms = 600,
            .slots = 64,
            .log_bytes = 64 * kKiB,
            .part_slots = 64,
            .region_bytes = 2 * kMiB,
            .most_splits = 2},
           {}}};
}

}  // namespace tessera::sim
