#include "sim/flips.h"
#include "sim/stories.h"
#include "sim/watching.h"

namespace tessera::sim {
namespace {

constexpr int kItems = 60;
constexpr Stage::Cast kWide{.k = 4, .servers = 7, .fold_age_ms = 200, .slots = 256};

std::string item(int number) { return fmt::format("item{}", number); }

// Stores the items, and returns three servers with blocks of one segment and no copy.
std::vector<ServerProcess*> store_items(Stage& stage, ClientProcess& writer) {
  for (int number = 0; number < kItems; ++number) stage.put(writer, item(number), std::string(10, 'v'));
  stage.until_folded();
  stage.world.run_for(2s);
  const ShardImage image = stage.image();
  const Segment segment = image.segments(stage.view().copies.front()).at(0);
  std::vector<ServerProcess*> holders;
  for (const Column& column : segment.columns) {
    if (std::ranges::count(stage.view().copies, column.member, &Copy::member) == 0)
      holders.push_back(image.server(column.member));
  }
  holders.resize(3);
  return holders;
}

std::vector<ServerProcess*> store_items(Stage& stage) { return store_items(stage, stage.client()); }

// Their memory goes at once, so that nothing is rebuilt in between.
void lose_two(const std::vector<ServerProcess*>& holders) {
  for (ServerProcess* holder : std::span(holders).first(2)) holder->kill();
  for (ServerProcess* holder : std::span(holders).first(2)) holder->start();
}

std::set<int> items_that_answer(Stage& stage, tessera_status status) {
  ClientProcess& client = stage.client();
  std::vector<Stage::Pending> gets;
  gets.reserve(kItems);
  for (int number = 0; number < kItems; ++number) gets.push_back(stage.start(client, {.key = item(number)}));
  std::set<int> items;
  for (int number = 0; number < kItems; ++number) {
    if (stage.finish(gets[number]).status == status) items.insert(number);
  }
  return items;
}

std::set<int> await_lost_items(Stage& stage) {
  stage.world.run_for(2s);
  std::set<int> lost = items_that_answer(stage, TESSERA_LOST);
  expect(!lost.empty() && lost.size() < kItems,
         fmt::format("some items are lost, and others are not: {}", lost.size()));
  return lost;
}

void expect_exactly_absent(Stage& stage, const std::set<int>& lost) {
  stage.await("the loss is settled", [&] { return stage.view().losses_settled != 0; });
  stage.await_whole();
  stage.ledger.history.clear();
  expect(items_that_answer(stage, TESSERA_ABSENT) == lost, "exactly the lost items are absent");
  expect(items_that_answer(stage, TESSERA_OK).size() + lost.size() == kItems, "the others are readable");
  stage.ledger.history.clear();
}

void a_third_holder_pauses_while_a_loss_is_given_up(Stage& stage) {
  const auto holders = store_items(stage);
  lose_two(holders);
  const std::set<int> lost = await_lost_items(stage);
  const ClusterStatus listed = stage.run(stage.inspect());
  holders[2]->machine.pause();
  stage.world.run_for(2s);
  stage.edit([&](Spec& spec) { accept_listed_loss(listed, {.no_backup = true}, spec); });
  stage.world.run_for(3s);
  holders[2]->machine.resume();
  expect_exactly_absent(stage, lost);
}

void the_copies_pause_while_a_loss_of_blocks_is_given_up(Stage& stage) {
  lose_two(store_items(stage));
  const std::set<int> lost = await_lost_items(stage);
  const ClusterStatus listed = stage.run(stage.inspect());
  const std::array copies{&stage.home(), &stage.standby()};
  for (ServerProcess* server : copies) server->machine.pause();
  stage.edit([&](Spec& spec) { accept_listed_loss(listed, {.no_backup = true}, spec); });
  stage.world.run_for(6s);
  for (ServerProcess* server : copies) server->machine.resume();
  expect_exactly_absent(stage, lost);
}

template <bool kAClientWatches>
void the_keeper_alone_misses_the_last_copy(Stage& stage) {
  store_items(stage);
  if (kAClientWatches) add_a_watching_client(stage);
  ServerProcess& standby = stage.standby();
  ServerProcess& home = stage.home();
  stage.hold(stage.keeper(), standby);
  home.kill();
  stage.await("the shard is stranded", [&] { return stage.view().stranded; });
  stage.world.run_for(2s);
  const ClusterStatus listed = stage.run(stage.inspect());
  stage.edit([&](Spec& spec) { accept_listed_loss(listed, {.no_backup = true}, spec); });
  stage.world.run_for(6s);
  stage.release(stage.keeper(), standby);
  if (kAClientWatches) {
    stage.world.run_for(10s);
    expect(stage.view().active && !stage.view().stranded, "a watched shard goes on without its dead home");
  } else {
    home.start();
    stage.until_failover();
  }
  expect(items_that_answer(stage, TESSERA_OK).size() == kItems, "nothing was given up");
  expect(!listed.serving && listed.can_lose < 0, "status showed the outage");
}

// Returns the holder that the keeper is cut off from. With it, every segment can be decoded.
ServerProcess& lose_one_holder_and_hide_another(Stage& stage) {
  const auto holders = store_items(stage);
  stage.hold(stage.keeper(), *holders[1]);
  holders[0]->kill();
  holders[0]->start();
  stage.world.run_for(5s);
  const ClusterStatus listed = stage.run(stage.inspect());
  stage.edit([&](Spec& spec) { accept_listed_loss(listed, {.no_backup = true}, spec); });
  stage.world.run_for(6s);
  return *holders[1];
}

void the_keeper_alone_misses_a_holder(Stage& stage) {
  stage.release(stage.keeper(), lose_one_holder_and_hide_another(stage));
  stage.await_whole();
  expect(items_that_answer(stage, TESSERA_OK).size() == kItems, "nothing was given up");
}

void a_holder_that_the_keeper_missed_is_stopped(Stage& stage) {
  lose_one_holder_and_hide_another(stage).kill();
  const std::set<int> lost = await_lost_items(stage);
  stage.accept_loss();
  expect_exactly_absent(stage, lost);
}

// As if the last keeper had died just after it had ended the open transactions.
void store_an_acceptance_for_no_keeper(Stage& stage) {
  const ClusterStatus listed = stage.await_status(
      "something is unreadable", [](const ClusterStatus& status) { return status.shards[0].has_losses(); });
  stage.edit([&](Spec& spec) { accept_listed_loss(listed, {.no_backup = true, .lasts = 3s}, spec); });
}

void an_acceptance_that_no_keeper_took_up_meets_a_later_outage(Stage& stage) {
  const auto holders = store_items(stage);
  const auto pause_two = [&](bool paused) {
    for (ServerProcess* holder : std::span(holders).first(2))
      paused ? holder->machine.pause() : holder->machine.resume();
  };
  stage.keeper().kill();
  pause_two(true);
  store_an_acceptance_for_no_keeper(stage);
  pause_two(false);
  stage.world.run_for(5s);
  pause_two(true);
  stage.add_keeper();
  stage.world.run_for(10s);
  pause_two(false);
  stage.await_whole();
  expect(items_that_answer(stage, TESSERA_OK).size() == kItems, "nothing was given up");
}

// As after a move that was interrupted between the checkpoints and the live slots.
void a_checkpoint_names_a_segment_that_is_given_up(Stage& stage) {
  const auto holders = store_items(stage);
  const uint32_t doomed = stage.image().segments(stage.view().copies.front()).at(0).id;
  lose_two(holders);
  const std::set<int> lost = await_lost_items(stage);
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  smith.leave();
  stage.until_folded();
  const ShardImage image = stage.image();
  const std::vector<Slot> slots = image.slots(stage.view().copies.front());
  const auto sword =
      std::ranges::find(slots, KeyHash("sword", image.geometry.hash_seed).fingerprint(), &Slot::fingerprint);
  const Word stray = sword->with_address(segment_address(image.geometry, {doomed, 0})).word() ^
                     stage.view().copies.at(1).mask();
  overwrite(stage, {1, image.layout.slot(static_cast<SlotIndex>(sword - slots.begin())), kWordBytes},
            bytes_of(stray));
  stage.accept_loss();
  expect_exactly_absent(stage, lost);
  stage.home().kill();
  stage.until_failover();
  stage.expect_value("sword", "sharp");
  stage.ledger.history.clear();
}

void a_live_slot_has_a_flipped_bit_when_a_loss_is_accepted(Stage& stage) {
  lose_two(store_items(stage));
  const std::set<int> lost = await_lost_items(stage);
  const ShardImage image = stage.image();
  const std::vector<Slot> slots = image.slots(stage.view().copies.front());
  int kept = 0;
  while (lost.contains(kept)) ++kept;
  const auto slot = std::ranges::find(slots, KeyHash(item(kept), image.geometry.hash_seed).fingerprint(),
                                      &Slot::fingerprint);
  flip_a_bit(stage, Stretch{0, image.layout.slot(static_cast<SlotIndex>(slot - slots.begin())), kWordBytes});
  stage.accept_loss();
  expect_exactly_absent(stage, lost);
}

void keepers_die_while_a_loss_is_given_up(Stage& stage) {
  lose_two(store_items(stage));
  const std::set<int> lost = await_lost_items(stage);
  stage.accept_loss();
  stage.await("a keeper has taken it up", [&] { return stage.view().accepts_losses(); });
  for (int deaths = 0; deaths < 4 && stage.view().losses_settled == 0; ++deaths) {
    stage.world.run_for(stage.world.dice.below(3000) * 1us);
    const uint64_t term = stage.view().term;
    stage.replace_keeper();
    stage.await("the next keeper has the shard", [&] { return stage.view().term > term; });
  }
  expect_exactly_absent(stage, lost);
  stage.home().kill();
  stage.until_failover();
  expect_exactly_absent(stage, lost);
}

// The writer still holds each key's next number, and the index grows meanwhile.
void lost_keys_await_a_restore_while_others_are_added(Stage& stage) {
  ClientProcess& writer = stage.client();
  lose_two(store_items(stage, writer));
  const std::set<int> lost = await_lost_items(stage);
  const uint64_t number = stage.accept_loss({});
  stage.await("the loss is given up", [&] { return stage.view().losses_accepted == number; });
  for (const int each : lost) {
    expect(stage.finish(stage.start(writer, putting(item(each), "anew"))).status == TESSERA_LOST,
           "a lost key takes no write, even from its last writer");
  }
  int refused = 0;
  for (int key = 0; key < 400; ++key)
    refused +=
        stage.finish(stage.start(writer, putting(fmt::format("new{}", key), "v"))).status != TESSERA_OK;
  expect(stage.view().rehashes > 0 && refused <= 2, "only a twin of a lost key is refused");
  expect(items_that_answer(stage, TESSERA_LOST) == lost, "the same items are lost in the new index");
  stage.await_status("each lost key counts once",
                     [&](const ClusterStatus& status) { return status.total.lost_keys == lost.size(); });
  stage.edit([&](Spec& spec) { spec.losses_settled = number; });
  expect_exactly_absent(stage, lost);
}

// Each scan stops at another page, so that some stand between the lost slot of a key and its new one.
void a_scan_is_held_up_across_a_loss_and_a_restore(Stage& stage) {
  const auto holders = store_items(stage);
  std::vector<std::pair<ClientProcess*, Stage::Pending>> scans;
  for (int pages = 5; pages <= kItems; pages += 5) {
    ClientProcess& scanner = stage.client();
    scans.emplace_back(&scanner, stage.start(scanner, {.op = TESSERA_SCAN, .page_keys = 1, .timeout = 300s}));
    for (int sends = 0; sends < pages; ++sends) stage.until_sends(scanner, stage.home());
    scanner.machine.pause();
  }
  lose_two(holders);
  const std::set<int> lost = await_lost_items(stage);
  const uint64_t number = stage.accept_loss({});
  stage.await("the loss is given up", [&] { return stage.view().losses_accepted == number; });
  ClientProcess& restorer = stage.open_client({.restores = true});
  for (const int each : lost) stage.put(restorer, item(each), "restored");
  stage.edit([&](Spec& spec) { spec.losses_settled = number; });
  stage.await("the loss is settled", [&] { return stage.view().losses_settled == number; });
  for (const auto& [scanner, scan] : scans) {
    scanner->machine.resume();
    expect(stage.finish(scan).status == TESSERA_OK,
           "the scan ends, and the history's check sees what it listed");
  }
}

void the_word_that_there_is_no_backup_lapses(Stage& stage) {
  lose_two(store_items(stage));
  const std::set<int> lost = await_lost_items(stage);
  const uint64_t number = stage.accept_loss({});
  stage.await("the loss is given up", [&] { return stage.view().losses_accepted == number; });
  stage.keeper().kill();
  store_an_acceptance_for_no_keeper(stage);
  stage.world.run_for(5s);
  stage.add_keeper();
  stage.world.run_for(15s);
  expect(items_that_answer(stage, TESSERA_LOST) == lost, "the keys still await a restore");
  stage.accept_loss();
  expect_exactly_absent(stage, lost);
}

void paused_holders_wake_before_their_keys_are_given_up(Stage& stage) {
  const auto holders = store_items(stage);
  for (ServerProcess* holder : std::span(holders).first(2)) holder->machine.pause();
  stage.world.run_for(2s);
  const ClusterStatus listed = stage.run(stage.inspect());
  for (ServerProcess* holder : std::span(holders).first(2)) holder->machine.resume();
  stage.await_whole();
  stage.edit([&](Spec& spec) { accept_listed_loss(listed, {}, spec); });
  stage.await("the keeper has acted", [&] { return stage.view().losses_accepted != 0; });
  expect(stage.view().losses_settled == stage.view().losses_accepted, "nothing awaits a restore");
  expect(items_that_answer(stage, TESSERA_OK).size() == kItems, "nothing was given up");
}

void a_restore_has_asked_for_room_before_a_loss(Stage& stage) {
  const auto holders = store_items(stage);
  store(&stage.home().region()[Directory(stage.view().geometry()).call(ShardId{0})],
        Word{static_cast<uint64_t>(Call::kRoomToRestore), stage.view().epoch});
  stage.world.run_for(2s);
  lose_two(holders);
  const std::set<int> lost = await_lost_items(stage);
  const uint64_t number = stage.accept_loss({});
  stage.await("the loss is given up", [&] { return stage.view().losses_accepted == number; });
  stage.world.run_for(5s);
  expect(!stage.view().doubts_absence(), "the given-up slots stay");
  stage.edit([&](Spec& spec) { spec.losses_settled = number; });
  expect_exactly_absent(stage, lost);
}

void a_restore_finds_the_shard_full_of_given_up_slots(Stage& stage) {
  stage.must_reach("given-up slots dropped");
  ClientProcess& player = stage.client();
  lose_two(store_items(stage, player));
  std::set<int> lost = await_lost_items(stage);
  const uint64_t number = stage.accept_loss({});
  stage.await("the loss is given up", [&] { return stage.view().losses_accepted == number; });
  ClientProcess& restorer = stage.open_client({.restores = true});
  const auto filler = [](int key) { return fmt::format("filler{}", key); };
  for (int key = 0; key < 6000 && stage.view().unmarked_loss == 0; ++key) {
    if (stage.finish(stage.start(restorer, putting(filler(key), std::string(550, 'v')))).status != TESSERA_OK)
      stage.world.run_for(100ms);
  }
  for (int key = 0; key < 300; ++key) stage.remove(restorer, filler(key));
  stage.world.run_for(2s);
  stage.put(restorer, item(lost.extract(lost.begin()).value()), "restored");

  const std::set<int> still_lost = items_that_answer(stage, TESSERA_LOST);
  stage.check_history();
  expect(still_lost == lost, "the items that are not restored are still lost, and no others");
  expect(stage.finish(stage.start(player, putting(item(*lost.begin()), "anew"))).status == TESSERA_LOST,
         "they take no write");
  expect(stage.finish(stage.start(player, {.op = TESSERA_SCAN})).status == TESSERA_LOST,
         "a scan misses none");
  stage.await_status("they take no room",
                     [](const ClusterStatus& status) { return status.total.lost_keys == 0; });
  stage.edit([&](Spec& spec) { spec.losses_settled = number; });
  expect_exactly_absent(stage, lost);
}

void an_empty_index_awaits_its_restore(Stage& stage) {
  ClientProcess& writer = stage.client();
  for (int number = 0; number < 600; ++number) stage.put(writer, item(number), "v");
  writer.leave();
  stage.until_folded();
  stage.world.run_for(10s);
  const uint64_t slots = stage.view().slots();
  lose_two({&stage.home(), stage.image().server(stage.view().copies.at(1).member)});
  stage.world.run_for(5s);
  const uint64_t number = stage.accept_loss({});
  stage.await("the index is given up", [&] { return stage.view().awaits_restore(); });
  stage.world.run_for(20s);
  expect(stage.view().slots() == slots, "the index keeps the size at which it held the keys");
  stage.edit([&](Spec& spec) { spec.losses_settled = number; });
  stage.await("it shrinks once the restore has ended", [&] { return stage.view().slots() < slots; });
  stage.ledger.history.clear();
}

}  // namespace

std::vector<Story> loss_stories() {
  return {
      {"AThirdHolderPausesWhileALossIsGivenUp",
       a_third_holder_pauses_while_a_loss_is_given_up,
       kWide,
       {"give_up_unlisted"}},
      {"TheCopiesPauseWhileALossOfBlocksIsGivenUp",
       the_copies_pause_while_a_loss_of_blocks_is_given_up,
       kWide,
       {"give_up_any_index"}},
      {"TheKeeperAloneMissesTheLastCopy",
       the_keeper_alone_misses_the_last_copy<false>,
       kWide,
       {"list_unheard"}},
      {"TheKeeperAloneMissesTheLastCopyWhileAClientWatches",
       the_keeper_alone_misses_the_last_copy<true>,
       kWide,
       {}},
      {"TheKeeperAloneMissesAHolder", the_keeper_alone_misses_a_holder, kWide, {}},
      {"AHolderThatTheKeeperMissedIsStopped", a_holder_that_the_keeper_missed_is_stopped, kWide, {}},
      {"AnAcceptanceThatNoKeeperTookUpMeetsALaterOutage",
       an_acceptance_that_no_keeper_took_up_meets_a_later_outage,
       kWide,
       {"loss_never_lapses"}},
      {"ACheckpointNamesASegmentThatIsGivenUp",
       a_checkpoint_names_a_segment_that_is_given_up,
       kWide,
       {"loss_ignores_checkpoints"}},
      {"ALiveSlotHasAFlippedBitWhenALossIsAccepted",
       a_live_slot_has_a_flipped_bit_when_a_loss_is_accepted,
       kWide,
       {}},
      {"AScanIsHeldUpAcrossALossAndARestore",
       a_scan_is_held_up_across_a_loss_and_a_restore,
       kWide,
       {"scan_ignores_restore"}},
      {"ARestoreFindsTheShardFullOfGivenUpSlots",
       a_restore_finds_the_shard_full_of_given_up_slots,
       {.k = 4, .servers = 7, .fold_age_ms = 200, .slots = 256, .max_segments = 16},
       {"drop_without_doubt"}},
      {"ARestoreHasAskedForRoomBeforeALoss", a_restore_has_asked_for_room_before_a_loss, kWide, {}},
      {"AnEmptyIndexAwaitsItsRestore", an_empty_index_awaits_its_restore, kWide, {}},
      {"TheWordThatThereIsNoBackupLapses", the_word_that_there_is_no_backup_lapses, kWide, {}},
      {"PausedHoldersWakeBeforeTheirKeysAreGivenUp",
       paused_holders_wake_before_their_keys_are_given_up,
       kWide,
       {}},
      {"KeepersDieWhileALossIsGivenUp", keepers_die_while_a_loss_is_given_up, kWide, {}},
      {"LostKeysAwaitARestoreWhileOthersAreAdded",
       lost_keys_await_a_restore_while_others_are_added,
       kWide,
       {}},
  };
}

}  // namespace tessera::sim
