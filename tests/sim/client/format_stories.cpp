// What level 5 adds: values that have a type, and hidden keys.
#include "sim/archives.h"
#include "sim/transaction/market.h"

namespace tessera::sim {
namespace {

tessera_action make_head(void* /*context*/, tessera_item* item) {
  item->value = {"head", 4};
  item->reserved_type = TESSERA_HASH;
  return TESSERA_WRITE;
}

tessera_request updating(Bytes key, tessera_update_fn function) {
  tessera_request request = step(TESSERA_UPDATE, key);
  request.update = function;
  return request;
}

tessera_action swap_values(void* /*context*/, tessera_item* const* items, size_t /*count*/) {
  std::swap(items[0]->value, items[1]->value);
  std::swap(items[0]->reserved_type, items[1]->reserved_type);
  items[0]->action = items[1]->action = TESSERA_WRITE;
  return TESSERA_WRITE;
}

void expect_head(Trader& trader, Bytes key) {
  const Answer answer = trader.call(step(TESSERA_GET, key));
  expect(answer.status == TESSERA_INVALID && answer.value == "head", "a get knows the head for one");
}

void both_wait_for_the_upgrade(Stage& stage) {
  Trader trader(stage);
  const std::string ring = hidden_key(Hidden::kRing, "news");
  const std::array writes{allow_hidden(updating("bag", make_head)),
                          allow_hidden(step(TESSERA_PUT, ring, "1"))};
  for (const tessera_request& write : writes)
    expect(trader.call(write).message == kNeedsLevel5, "it is refused at level 4");
  stage.edit([](Spec& spec) { spec.level = kCollectionsLevel; });
  stage.await("the level is raised",
              [&] { return stage.view().level() == kCollectionsLevel && stage.view().active; });
  stage.world.run_for(1ms);
  for (const tessera_request& write : writes)
    expect(trader.call(write).status == TESSERA_OK, "the same client may write it at level 5");
}

void no_user_takes_a_head_for_a_string(Stage& stage) {
  Trader trader(stage);
  trader.call(updating("bag", make_head));
  expect(trader.call(step(TESSERA_GET, "bag")).status == TESSERA_OK, "a user's function writes only strings");
  trader.call(allow_hidden(updating("bag", make_head)));
  trader.call(step(TESSERA_PUT, "name", "ann"));
  const Steps both{step(TESSERA_GET, "bag"), step(TESSERA_GET, "name")};
  for (const Answer& answer :
       {trader.call(updating("bag", make_head)), trader.call(step(TESSERA_INCREMENT, "bag")),
        trader.call(both, {.transaction = swap_values})})
    expect(answer.message == kHoldsCollection, "what needs a string is refused");
  expect(trader.scan("bag").empty(), "a scan gives no head");
  tessera_request expire = step(TESSERA_EXPIRE, "bag");
  expire.expiry = TESSERA_EXPIRY_AFTER;
  expire.expiry_ms = 3'600'000;
  trader.call(expire);
  stage.until_folded();
  expect_head(trader, "bag");
  trader.call(step(TESSERA_PUT, "bag", "head"));
  expect(trader.call(step(TESSERA_GET, "bag")).status == TESSERA_OK, "a put makes it a string again");
}

void a_type_moves_with_its_value(Stage& stage) {
  Trader trader(stage);
  trader.call(allow_hidden(updating("one", make_head)));
  trader.call(step(TESSERA_PUT, "two", "text"));
  const Steps both{step(TESSERA_GET, "one"), step(TESSERA_GET, "two")};
  for (const auto& [head, string] : {std::pair{"two", "one"}, {"one", "two"}}) {
    const Answer swapped = trader.call(both, allow_hidden({.transaction = swap_values}));
    expect(swapped.status == TESSERA_OK, "the values are swapped");
    trader.kill();
    trader.reopen();
    for (const Duration wait : {0ms, 2ms * kAbandonedAfterMs}) {
      stage.world.run_for(wait);
      expect_head(trader, head);
      const Answer found = trader.call(step(TESSERA_GET, string));
      expect(found.status == TESSERA_OK && found.value == "text", "the other key is a string");
    }
  }
}

void hidden_keys_last_unseen(Stage& stage) {
  start_archiving(stage, {"gold"});
  Trader trader(stage);
  const std::array keys{hidden_key(Hidden::kRing, "gold"), hidden_key(Hidden::kPage, "gold")};
  expect(trader.store().submit(step(TESSERA_GET, keys[0])) == TESSERA_INVALID, "no user can name one");
  for (const std::string& key : keys) trader.call(allow_hidden(step(TESSERA_PUT, key, "kept")));
  expect(trader.scan("gold").empty(), "a scan passes over them");
  trader.call(step(TESSERA_DELETE_PREFIX, "gold"));
  expect(trader.call(step(TESSERA_SYNC, "gold")).status == TESSERA_OK, "a sync succeeds");
  const auto saved = stage.archivers[0].after_power_cut(stage.view());
  expect(!saved.contains(keys[0]) && saved.contains(keys[1]), "the archive has the page, and not the ring");
  stage.until_folded();
  stage.home().kill();
  stage.until_failover();
  for (const std::string& key : keys) {
    expect(trader.call(allow_hidden(step(TESSERA_GET, key))).value == "kept",
           "they outlast a delete by prefix, folding and a failover");
  }
}

}  // namespace

std::vector<Story> format_stories() {
  return {
      {"HeadsAndHiddenKeysWaitForTheUpgrade",
       both_wait_for_the_upgrade,
       {.level = kLowestServedLevel},
       {"typed_value_at_level_4"}},
      {"NoUserTakesAHeadForAString", no_user_takes_a_head_for_a_string, kQuickFolding},
      {"ATypeMovesWithItsValue", a_type_moves_with_its_value, kQuickFolding},
      {"HiddenKeysLastUnseen", hidden_keys_last_unseen, kQuickFolding},
  };
}

}  // namespace tessera::sim
