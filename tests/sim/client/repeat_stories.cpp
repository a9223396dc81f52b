// First sendings that a failover hides, and equal, reordered and different repeats.
#include <fmt/ranges.h>

#include "format/own_request.h"
#include "sim/client/line.h"

namespace tessera::sim {
namespace {

// Ways to draw the next number from the key "next", of which no two callers may get the same.
enum class Way : uint8_t { kIncrement, kPop, kUpdate, kBatch, kFunction, kTracedUpdate, kTracedFunction };

class Draw {
 public:
  Draw(Way way, Bytes id) : way_(way), id_(is_traced() ? "" : id), pop_("next", {"lpop"}, id_) {}

  bool is_traced() const { return way_ >= Way::kTracedUpdate; }
  bool has_two_keys() const { return way_ == Way::kBatch || way_ == Way::kFunction; }

  Stage::Pending send(Trader& trader, uint32_t timeout_ms = 60'000, bool reverses = false) {
    if (way_ == Way::kPop) return trader.submit(pop_.request(timeout_ms));
    tessera_request request = step(way_ == Way::kIncrement ? TESSERA_INCREMENT : TESSERA_UPDATE, "next");
    request.request_id = {id_.data(), id_.size()};
    request.timeout_ms = timeout_ms;
    request.update_context = this;
    request.update = [](void* self, tessera_item* item) { return raise(self, &item, 1); };
    if (is_traced()) request = allow_hidden(request);
    if (!has_two_keys() && way_ != Way::kTracedFunction) return trader.submit(request);
    request.delta = 0;
    if (way_ != Way::kBatch) request.transaction = raise;
    const tessera_op op = way_ == Way::kBatch ? TESSERA_INCREMENT : TESSERA_GET;
    Steps steps{step(op, "next"), step(op, "other")};
    if (reverses) std::ranges::reverse(steps);
    return trader.submit(steps, request);
  }

  std::string number_in(const Answer& answer) const {
    expect(answer.status == TESSERA_OK && !answer.repeated, "a first sending gets its own result");
    if (way_ == Way::kPop) return text_of(answer);
    if (way_ == Way::kIncrement) return std::to_string(answer.counter);
    return way_ == Way::kBatch ? answer.value : number_;
  }

 private:
  // It changes only one key, so that its commit leaves no decision.
  static tessera_action raise(void* context, tessera_item* const* items, size_t count) {
    Draw& draw = *static_cast<Draw*>(context);
    const bool is_reversed = count > 1 && Bytes(items[1]->key.data, items[1]->key.size) == "next";
    tessera_item& item = *items[is_reversed ? 1 : 0];
    draw.number_ = std::to_string(std::stoi("0" + std::string(item.value.data, item.value.size)) + 1);
    item.value = {draw.number_.data(), draw.number_.size()};
    item.action = TESSERA_WRITE;
    if (draw.is_traced()) item.reserved_type |= kAwaitsItsFate;
    return TESSERA_WRITE;
  }

  Way way_;
  std::string id_;
  Line pop_;
  std::string number_;
};

std::string draw_without_id(Stage& stage, Trader& trader, Way way) {
  Draw draw(way == Way::kPop ? way : Way::kIncrement, "");
  return draw.number_in(stage.finish(draw.send(trader)));
}

void hold_replies(Stage& stage, Trader& trader) {
  for (const ServerProcess& server : stage.servers) stage.hold(server, trader);
}

void release_replies(Stage& stage, Trader& trader) {
  for (const ServerProcess& server : stage.servers) stage.release(server, trader);
}

void expect_repeats(Stage& stage, Trader& trader, Draw& draw) {
  for (const bool reverses : {false, draw.has_two_keys()}) {
    const Answer repeat = stage.finish(draw.send(trader, 60'000, reverses));
    expect(repeat.status == TESSERA_OK && repeat.repeated && repeat.value.empty() && repeat.counter == 0,
           "a repeat gets no number");
  }
  tessera_request refund = step(TESSERA_PUT, "next", "0");
  refund.request_id = {"order", 5};
  expect(trader.call(refund).status == TESSERA_SPENT, "another write is told that the id is spent");
  const Steps trade{step(TESSERA_PUT, "third", "0"), step(TESSERA_DELETE, "next")};
  expect(trader.call(trade, {.request_id = refund.request_id}).status == TESSERA_SPENT &&
             trader.get("third").empty(),
         "so is another transaction");
}

// The home dies after each of the owner's messages, and two rivals' writes come before the owner hears of it.
// A traced write is then past its deadline.
template <Way kWay>
void a_failover_hides_each_step(Stage& first) {
  int hidden = 0;
  for (int messages = 1, goes_on = 1; goes_on != 0; ++messages) {
    Stage stage = first.twin();
    Trader owner(stage, {.silence = 1s});
    Trader rival(stage, {.silence = 1s});
    rival.call(kWay == Way::kPop ? Line("next", {"rpush", "1", "2", "3", "4"}).request()
                                 : step(TESSERA_PUT, "next", "0"));
    rival.call(step(TESSERA_PUT, "other", "0"));
    Draw draw(kWay, "order");
    const Stage::Pending pending = draw.send(owner, draw.is_traced() ? 100 : 60'000);
    goes_on = owner.until_messages(messages) ? 1 : 0;
    hold_replies(stage, owner);
    stage.world.run_for(5ms);
    const bool was_open = !pending->has_value();
    stage.home().kill();
    stage.until_failover();
    std::multiset numbers{draw_without_id(stage, rival, kWay), draw_without_id(stage, rival, kWay)};
    stage.world.run_for(200ms);
    release_replies(stage, owner);
    const Answer answer = stage.finish(pending);
    const bool was_applied = numbers.contains("3");
    hidden += was_open && was_applied ? 1 : 0;
    if (draw.is_traced() && !was_applied && answer.status != TESSERA_OK) {
      numbers.insert(draw_without_id(stage, rival, kWay));
    } else {
      numbers.insert(draw.number_in(answer));
    }
    numbers.insert(draw_without_id(stage, rival, kWay));
    if (!draw.is_traced()) expect_repeats(stage, rival, draw);
    expect(numbers == std::multiset<std::string>{"1", "2", "3", "4"},
           fmt::format("each caller has a number of its own: {}", fmt::join(numbers, " ")));
    expect(kWay == Way::kPop || rival.get("next") == "4", "the repeats have changed nothing");
  }
  expect(hidden > 0, "some write was applied unseen");
}

void a_client_keeps_one_trace(Stage& stage) {
  Trader worker(stage);
  Draw draw(Way::kTracedUpdate, "");
  for (int job = 0; job < 20; ++job) stage.finish(draw.send(worker));
  Draw order(Way::kIncrement, "order");
  expect(order.number_in(stage.finish(order.send(worker))) == "21", "the key has room for request ids");
}

// The first stops after each of its messages. Its first key is one that it changes, or only checks.
template <bool kChecks>
void a_reordered_repeat_overtakes(Stage& first) {
  for (int messages = 1, goes_on = 1; goes_on != 0; ++messages) {
    Stage stage = first.twin();
    Trader slow(stage);
    Trader quick(stage);
    Steps steps = count_both("price", "gold");
    const tessera_version price = quick.call(step(TESSERA_PUT, "price", "1")).version;
    if (kChecks) steps[0] = step(TESSERA_GET, "price", {}, price);
    const tessera_request options{.request_id = {"order", 5}, .timeout_ms = 60'000};
    const Stage::Pending pending = slow.submit(steps, options);
    goes_on = slow.until_messages(messages) ? 1 : 0;
    slow.freeze();
    std::ranges::reverse(steps);
    const Answer repeat = quick.call(steps, options);
    slow.thaw();
    const Answer answer = stage.finish(pending);
    expect(answer.status == TESSERA_OK && repeat.status == TESSERA_OK && answer.repeated != repeat.repeated &&
               quick.get("gold") == "1",
           "one of the two applies, and the other is its repeat");
  }
}

void a_reordered_repeat_declines(Stage& first) {
  for (int messages = 1, goes_on = 1; goes_on != 0; ++messages) {
    Stage stage = first.twin();
    Trader slow(stage);
    Trader quick(stage);
    Draw sale(Way::kFunction, "order");
    // Its first key is then "other", and "next" gets an intent.
    const Stage::Pending pending = sale.send(slow, 60'000, true);
    goes_on = slow.until_messages(messages) ? 1 : 0;
    slow.freeze();
    const auto decline = [](void*, tessera_item* const*, size_t) { return TESSERA_DECLINE; };
    const Answer repeat =
        quick.call({step(TESSERA_GET, "next"), step(TESSERA_GET, "other")},
                   {.request_id = {"order", 5}, .timeout_ms = 60'000, .transaction = decline});
    slow.thaw();
    expect(stage.finish(pending).status == repeat.status &&
               quick.get("next") == (repeat.status == TESSERA_OK ? "1" : ""),
           "the answer that it was declined stands");
  }
}

}  // namespace

std::vector<Story> repeat_stories() {
  return {
      {"AFailoverHidesAnIncrement",
       a_failover_hides_each_step<Way::kIncrement>,
       kLongLog,
       {"witness_is_ignored", "any_write_is_a_repeat"}},
      {"AFailoverHidesAPop", a_failover_hides_each_step<Way::kPop>, kLongLog, {"witness_is_ignored"}},
      {"AFailoverHidesAnUpdate", a_failover_hides_each_step<Way::kUpdate>, kLongLog},
      {"AFailoverHidesABatch", a_failover_hides_each_step<Way::kBatch>, kLongLog, {"only_first_key_has_id"}},
      {"AFailoverHidesAFunction", a_failover_hides_each_step<Way::kFunction>, kLongLog},
      {"AFailoverHidesATracedUpdate",
       a_failover_hides_each_step<Way::kTracedUpdate>,
       kLongLog,
       {"write_leaves_no_trace"}},
      {"AFailoverHidesATracedFunction",
       a_failover_hides_each_step<Way::kTracedFunction>,
       kLongLog,
       {"write_leaves_no_trace"}},
      {"AClientKeepsOneTrace", a_client_keeps_one_trace, kLongLog},
      {"AReorderedRepeatOvertakes", a_reordered_repeat_overtakes<false>, kLongLog, {"only_first_key_has_id"}},
      {"AReorderedRepeatOvertakesACheck", a_reordered_repeat_overtakes<true>, kLongLog, {"check_ignores_id"}},
      {"AReorderedRepeatDeclines", a_reordered_repeat_declines, kLongLog, {"decline_passes_an_intent"}},
  };
}

}  // namespace tessera::sim
