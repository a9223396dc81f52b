#include "sim/filling.h"
#include "sim/flips.h"

namespace tessera::sim {
namespace {

void put_and_fold(Stage& stage, const std::string& value) {
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", value);
  smith.leave();
  stage.until_folded();
}

SlotIndex index_of_sword(Stage& stage) {
  const uint32_t fingerprint = KeyHash("sword", stage.view().geometry().hash_seed).fingerprint();
  const std::vector<Slot> slots = stage.image().slots(stage.view().copies.front());
  return static_cast<SlotIndex>(std::ranges::find(slots, fingerprint, &Slot::fingerprint) - slots.begin());
}

Stretch slot_of_sword(Stage& stage, size_t copy) {
  return {copy, stage.image().layout.slot(index_of_sword(stage)), kWordBytes};
}

// Changes the fingerprint, and perhaps all the rest, so that the slot still passes for one with a record, or
// for a lost one.
template <bool kLooksLost = false>
void garble(Stage& stage, size_t copy, bool lower = false) {
  const Copy& its = stage.view().copies.at(copy);
  const Slot slot = stage.image().slots(its)[index_of_sword(stage)];
  Random random(stage.world.dice.below(~uint64_t{0}));
  const bool all = kLooksLost || lower || random.below(2) == 0;
  Slot damaged;
  while (!damaged.intact() || !damaged.full() || damaged.lost() != kLooksLost ||
         damaged.fingerprint() == slot.fingerprint() || (lower && damaged.version() > slot.version())) {
    const Word change = all ? Word{random.next(), random.next()} : Word{0, low_bits(random.next(), 15)};
    damaged = Slot(slot.word() ^ with_byte_check(change));
  }
  overwrite(stage, slot_of_sword(stage, copy), bytes_of(damaged.word() ^ its.mask()));
}

// As if every slot had been written millions of times since the last scrub.
void leave_the_anchors_behind(Stage& stage) {
  const CopyLayout layout = stage.image().layout;
  const size_t numbers = stage.image().slots(stage.view().copies.front()).size();
  for (SlotIndex index{}; index < numbers; ++index) {
    for (size_t copy = 0; copy < stage.view().copies.size() && layout.index().holds(index); ++copy)
      overwrite(stage, {copy, layout.anchor(index), sizeof(Anchor)}, bytes_of(Anchor()));
  }
}

void scrub(Stage& stage) {
  const uint64_t done = stage.view().scrubs_done;
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  stage.await("the scrub has ended", [&] { return stage.view().scrubs_done > done; });
}

void expect_the_sword_lost(Stage& stage) {
  stage.await_status("status counts the key",
                     [](const ClusterStatus& status) { return status.whole && status.total.lost_keys == 1; });
  expect(stage.finish(stage.start(stage.client(), {.key = "sword"})).status == TESSERA_LOST, "it is lost");
  stage.check_history();
  stage.give_up_what_is_lost();
  stage.ledger.history.clear();
}

void a_get_meets_a_garbled_slot(Stage& stage) {
  stage.must_reach("client asked the record of a stray slot");
  put_and_fold(stage, "sharp");
  garble(stage, 0);
  stage.expect_value("sword", "sharp");
}

void a_delete_meets_a_garbled_slot(Stage& stage) {
  put_and_fold(stage, "sharp");
  garble(stage, 0);
  expect(stage.remove(stage.client(), "sword").status == TESSERA_OK, "the delete finds its key");
}

template <bool kLooksLost>
void a_put_meets_a_garbled_slot(Stage& stage) {
  put_and_fold(stage, "blunt");
  garble<kLooksLost>(stage, 0);
  put_and_fold(stage, "sharp");
  scrub(stage);
  stage.await_whole();
  stage.remove(stage.client(), "sword");
  stage.expect_value("sword", "");
}

// It has the length that marks a slot which is lost with its key.
void requests_meet_a_garbled_slot_that_looks_lost(Stage& stage) {
  for (const bool writes : {false, true}) {
    put_and_fold(stage, "sharp");
    const Copy& home = stage.view().copies.front();
    const SlotVersion version = stage.image().slots(home)[index_of_sword(stage)].version();
    const Slot damaged =
        Slot::of_lost(SlotVersion{version ^ (uint64_t{1} << 40)}, std::nullopt, RecordAddress{4096});
    overwrite(stage, slot_of_sword(stage, 0), bytes_of(damaged.word() ^ home.mask()));
    const Request request{.op = writes ? TESSERA_DELETE : TESSERA_GET, .key = "sword"};
    expect(stage.finish(stage.start(stage.client(), request)).status == TESSERA_OK, "the key is not lost");
    stage.await_whole();
  }
}

template <bool kLooksLost>
void a_fold_meets_a_garbled_slot(Stage& stage) {
  if (!kLooksLost) stage.must_reach("keeper asked the record of a stray slot");
  put_and_fold(stage, "blunt");
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  garble<kLooksLost>(stage, 0);
  smith.leave();
  stage.until_folded();
  stage.expect_value("sword", "sharp");
}

// The log still has the blunt sword, in a chunk that its owner has kept open.
template <bool kLooksLost>
void a_replay_meets_a_garbled_slot_that_was_ahead_of_the_log(Stage& stage) {
  ClientProcess& slow = stage.client();
  stage.put(slow, "sword", "blunt");
  slow.machine.pause();
  ClientProcess& quick = stage.client();
  stage.put(quick, "sword", "sharp");
  quick.leave();
  stage.until_probe("checkpoints written");
  stage.world.run_for(5ms);
  garble<kLooksLost>(stage, 1, true);
  stage.home().kill();
  stage.until_failover();
  stage.finish(stage.start(stage.client(), {.key = "sword"}));
  stage.check_history();
  expect_the_sword_lost(stage);
}

// The heir passes it on to the new standby, so the two copies agree.
template <bool kLooksLost>
void a_garbled_slot_is_all_that_is_left(Stage& stage) {
  put_and_fold(stage, "sharp");
  garble<kLooksLost>(stage, 1);
  stage.home().kill();
  stage.until_failover();
  stage.await_whole();
  expect(stage.finish(stage.start(stage.client(), {.key = "sword"})).status != TESSERA_ABSENT, "not absent");
  expect_the_sword_lost(stage);
}

void wipe(Stage& stage, size_t copy) {
  overwrite(stage, slot_of_sword(stage, copy), std::string(kWordBytes, 'x'));
}

void expect_a_scrub_to_report_the_sword(Stage& stage) {
  stage.edit([](Spec& spec) { ++spec.scrubs_requested; });
  uint64_t lost_keys = 0;
  stage.await_status("the scrub has ended", [&](const ClusterStatus& status) {
    lost_keys = status.total.lost_keys;
    return status.total.scrubs_done != 0;
  });
  expect(lost_keys == 1, "status counts the key by then");
  expect_the_sword_lost(stage);
}

void a_scrub_finds_a_slot_wiped_on_both_copies(Stage& stage) {
  put_and_fold(stage, "sharp");
  for (const size_t copy : {1, 0}) wipe(stage, copy);
  expect_a_scrub_to_report_the_sword(stage);
}

// The index is so large that its copy to the new standby takes longer than a scrub.
void a_scrub_is_asked_for_while_no_standby_is_complete(Stage& stage) {
  put_and_fold(stage, "sharp");
  wipe(stage, 0);
  stage.standby().kill();
  // The keeper then learns of the death and of the request at once, and not only at its next look at etcd.
  Machine& keeper = stage.keeper().machine;
  keeper.pause();
  stage.world.after(300ms, [&keeper] { keeper.resume(); });
  expect_a_scrub_to_report_the_sword(stage);
}

template <bool kLooksLost>
void a_move_meets_a_garbled_slot(Stage& stage) {
  put_and_fold(stage, "sharp");
  garble<kLooksLost>(stage, 0);
  const uint64_t old_home = stage.view().copies.front().salt;
  stage.begin_to_drain_the_home();
  stage.await("the home has moved", [&] { return stage.view().copies.front().salt != old_home; });
  stage.await_whole();
  stage.expect_value("sword", "sharp");
}

// The index has grown, so cleaning must look at the neighbours of each dead record.
void slots_drift_away_from_their_anchors(Stage& stage) {
  stage.must_reach("anchor refreshed");
  stage.must_reach("client asked the record of a stray slot");
  stage.must_reach("keeper asked the record of a stray slot");
  ClientProcess& client = stage.client();
  const auto key = [](int number) { return "item" + std::to_string(number); };
  // Cleaning looks up only those dead records that are too small to pass over.
  for (int i = 0; i < 8; ++i) stage.put(client, key(i), std::string(i % 2 == 0 ? 600 : 1, 'a'));
  stage.until_folded();
  for (int i = 8; i < 16; ++i) stage.put(client, key(i), "new");
  stage.world.run_for(2s);
  leave_the_anchors_behind(stage);
  for (int i = 1; i < 8; ++i) stage.remove(client, key(i));
  // It has the buckets of a key that stays, so a search for it meets that one's slot.
  const auto buckets_of = [&](const std::string& name) {
    return stage.image().layout.buckets(KeyHash(name, stage.view().geometry().hash_seed));
  };
  std::string sword = "sword";
  for (int number = 0; buckets_of(sword) != buckets_of(key(8)); ++number)
    sword = fmt::format("sword{}", number);
  stage.expect_value(sword, "");
  expect(stage.remove(client, sword).status == TESSERA_ABSENT, "a delete finds nothing");
  stage.put(client, sword, "sharp");
  stage.world.run_for(3s);
  leave_the_anchors_behind(stage);
  stage.home().kill();
  stage.until_failover();
  stage.world.run_for(20s);
  leave_the_anchors_behind(stage);
  scrub(stage);
  stage.world.run_for(1s);
  stage.await_status("nothing was repaired or lost", [](const ClusterStatus& status) {
    return status.total.repairs == 0 && status.total.lost_keys == 0;
  });
  const ProbeWatch watch([](std::string_view probe) {
    expect(!probe.ends_with("a stray slot"), "a scrub brings the anchors up to date");
  });
  for (int i = 1; i < 8; ++i) stage.expect_value(key(i), "");
}

void a_slow_poller_looks_beside_a_slot_that_has_drifted(Stage& stage) {
  stage.must_reach("client asked the record of a stray slot");
  ClientProcess& smith = stage.client("sword");
  leave_the_anchors_behind(stage);
  ClientProcess& game = stage.open_client({}, 500ms);
  const auto get = stage.start(game, {.key = "shield"});
  const auto put = stage.start(game, putting("helmet", "new"));
  while (!*get || !*put) {
    stage.put(smith, "sword", std::string(400, 's'));
    stage.world.run_for(10ms);
  }
  expect((*get)->status == TESSERA_ABSENT && (*put)->status == TESSERA_OK, "a busy neighbour starves nobody");
}

void a_bit_flips_in_a_live_slot_and_no_server_has_room(Stage& stage) {
  stage.must_reach("live slot mended in place");
  put_and_fold(stage, "sharp");
  take_every_free_extent(stage);
  flip_a_bit(stage, slot_of_sword(stage, 0));
  stage.expect_value("sword", "sharp");
}

template <bool kLooksLost>
void a_live_slot_is_garbled_and_no_server_has_room(Stage& stage) {
  put_and_fold(stage, "blunt");
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  if (stage.world.dice.below(2) == 0) stage.until_folded();
  take_every_free_extent(stage);
  const auto live = [&, index = index_of_sword(stage)] {
    return stage.image().slots(stage.view().copies.front())[index];
  };
  const Slot before = live();
  garble<kLooksLost>(stage, 0);
  stage.expect_value("sword", "sharp");
  expect(live().version() > before.version() || live().claims() > kMaxClaims / 2,
         "no late release of an earlier claim fits the next one");
  stage.put(smith, "sword", "broken");
  stage.expect_value("sword", "broken");
}

// The fold frees the chunk, although it could not move the live slot away from it.
void a_bit_flips_in_a_live_slot_as_it_is_moved(Stage& stage) {
  stage.must_reach("live slot mended in place");
  ClientProcess& smith = stage.client();
  stage.put(smith, "sword", "sharp");
  smith.leave();
  stage.until_probe("checkpoints written");
  flip_a_bit(stage, slot_of_sword(stage, 0));
  stage.until_folded();
  stage.expect_value("sword", "sharp");
  ClientProcess& client = stage.client();
  for (int i = 0; i < 200; ++i) stage.put(client, "shield", std::string(200, 'o'));
}

// Passes over the whole index must rest in between.
void bits_flip_in_a_live_slot_one_after_another(Stage& stage) {
  put_and_fold(stage, "sharp");
  ClientProcess& client = stage.client();
  for (int flips = 0; flips < 6; ++flips) {
    flip_a_bit(stage, slot_of_sword(stage, 0));
    const Duration began = stage.world.now();
    flips % 2 == 0 ? stage.get(client, "sword") : stage.put(client, "sword", "sharp");
    expect(stage.world.now() - began < 1s, "a slot that a request waits for is repaired at once");
  }
}

void bits_flip_in_a_slot_that_only_folding_meets(Stage& stage) {
  for (int flips = 0; flips < 3; ++flips) {
    ClientProcess& smith = stage.client();
    stage.put(smith, "sword", "sharp");
    flip_a_bit(stage, slot_of_sword(stage, 0));
    const Duration began = stage.world.now();
    smith.leave();
    stage.until_probe("checkpoints written");
    expect(stage.world.now() - began < 2s, "a slot that a fold waits for is repaired at once");
    stage.until_folded();
  }
}

}  // namespace

std::vector<Story> slot_stories() {
  constexpr Stage::Cast kSlow{.fold_age_ms = 1000};
  return {
      {"AGetMeetsAGarbledSlot", a_get_meets_a_garbled_slot, kSlow, {"client_ignores_anchors"}},
      {"ADeleteMeetsAGarbledSlot", a_delete_meets_a_garbled_slot, kSlow, {"client_ignores_anchors"}},
      {"APutMeetsAGarbledSlot", a_put_meets_a_garbled_slot<false>, kSlow, {"client_ignores_anchors"}},
      {"RequestsMeetAGarbledSlotThatLooksLost",
       requests_meet_a_garbled_slot_that_looks_lost,
       kSlow,
       {"garbled_slot_is_lost"}},
      {"AFoldMeetsAGarbledSlot", a_fold_meets_a_garbled_slot<false>, kSlow, {"fold_ignores_anchors"}},
      {"AReplayMeetsAGarbledSlotThatWasAheadOfTheLog",
       a_replay_meets_a_garbled_slot_that_was_ahead_of_the_log<false>,
       {.fold_age_ms = 10},
       {"replay_ignores_anchors"}},
      {"AGarbledSlotIsAllThatIsLeft", a_garbled_slot_is_all_that_is_left<false>, kSlow, {}},
      {"APutMeetsASlotThatLooksLost", a_put_meets_a_garbled_slot<true>, kSlow, {}},
      {"AFoldMeetsASlotThatLooksLost", a_fold_meets_a_garbled_slot<true>, kSlow, {}},
      {"AReplayMeetsASlotThatLooksLost",
       a_replay_meets_a_garbled_slot_that_was_ahead_of_the_log<true>,
       {.fold_age_ms = 10},
       {}},
      {"ASlotThatLooksLostIsAllThatIsLeft", a_garbled_slot_is_all_that_is_left<true>, kSlow, {}},
      {"AMoveMeetsASlotThatLooksLost", a_move_meets_a_garbled_slot<true>, kSlow, {}},
      {"ALiveSlotLooksLostAndNoServerHasRoom", a_live_slot_is_garbled_and_no_server_has_room<true>, {}, {}},
      {"AScrubFindsASlotWipedOnBothCopies", a_scrub_finds_a_slot_wiped_on_both_copies, kSlow, {}},
      {"AScrubIsAskedForWhileNoStandbyIsComplete",
       a_scrub_is_asked_for_while_no_standby_is_complete,
       {.fold_age_ms = 1000, .slots = 1 << 17, .extent_bytes = 64 * kKiB, .region_bytes = 24 * kMiB},
       {"scrub_without_a_checkpoint"}},
      {"AMoveMeetsAGarbledSlot", a_move_meets_a_garbled_slot<false>, kSlow, {}},
      {"SlotsDriftAwayFromTheirAnchors",
       slots_drift_away_from_their_anchors,
       {.fold_age_ms = 10, .slots = 8},
       {}},
      {"ABitFlipsInALiveSlotAndNoServerHasRoom",
       a_bit_flips_in_a_live_slot_and_no_server_has_room,
       kSlow,
       {}},
      {"ALiveSlotIsGarbledAndNoServerHasRoom", a_live_slot_is_garbled_and_no_server_has_room<false>, {}, {}},
      {"ASlowPollerLooksBesideASlotThatHasDrifted",
       a_slow_poller_looks_beside_a_slot_that_has_drifted,
       {.fold_age_ms = 10, .slots = 8},
       {}},
      {"BitsFlipInALiveSlotOneAfterAnother", bits_flip_in_a_live_slot_one_after_another, kSlow, {}},
      {"BitsFlipInASlotThatOnlyFoldingMeets",
       bits_flip_in_a_slot_that_only_folding_meets,
       {.fold_age_ms = 10},
       {}},
      {"ABitFlipsInALiveSlotAsItIsMoved",
       a_bit_flips_in_a_live_slot_as_it_is_moved,
       kSlow,
       {"mend_ignores_moves"}},
  };
}

}  // namespace tessera::sim
