#include "keeper/compaction/clean.h"
#include "keeper/compaction/fold.h"
#include "keeper/shard_term.h"
#include "keeper/space/placement.h"
#include "keeper/space/rebuild.h"
#include "sim/probes.h"
#include "sim/stories.h"

namespace tessera::sim {
namespace {

// Takes the place of the shard's keeper, so that a story can run its jobs one by one.
class StandIn final : KeeperHost {
  void wake(Env& /*thread*/, std::weak_ptr<Signal> /*signal*/) override {}
  Duration cpu_time_of_this_thread() override { return 0s; }

 public:
  explicit StandIn(Stage& stage)
      : owner({stage.operator_thread, *stage.coordinator, *this, board_, settings_}, ShardId{0},
              stage.view().geometry()) {
    stage.keeper().kill();
    board_.post({.spec = stage.view().spec, .patience = 100ms, .in_touch = true});
  }

  Task<> take_over() {
    expect(co_await owner.claim(), "the story has the shard");
    co_await owner.survey([](uint32_t) { return true; });
    expect(co_await segments.load(owner.view().copies) && co_await segments.write_to(owner.view().copies),
           "the story has the table");
    co_await extents.refresh();
    while (!segments.counted()) co_await segments.count_more();
  }

  // Enters empty segments until the table has only that many entries left.
  Task<> pad_table(size_t spare_entries) {
    while (segments.all().size() + spare_entries < owner.geometry().max_segments) {
      auto free = extents.free_extents();
      Segment segment = place_segment(owner.view(), owner.geometry().k, free, Roles(owner.view())).value();
      for (Column& column : segment.columns) expect(co_await extents.take_block(column), "a block is free");
      padding.push_back(segments.add(segment)->segment.id);
      expect(co_await segments.save(padding.back()), "a segment is entered");
    }
  }

  Task<> unpad_table() {
    for (const uint32_t id : padding) expect(co_await segments.erase(id), "a segment is erased");
  }

 private:
  std::unique_ptr<Running> spawn(Start /*start*/) override { return nullptr; }
  void log(Severity /*severity*/, const std::string& /*line*/) override {}

  HealthBoard board_;
  const KeeperSettings settings_{"story", kSecret};

 public:
  ShardTerm owner;
  SegmentTable segments{owner};
  Extents extents{owner};
  std::vector<uint32_t> padding;
};

// Runs a job in the keeper's place, and then starts the keeper again.
template <class Result>
Result stand_in_for_keeper(Stage& stage, Task<Result> (*job)(StandIn&)) {
  std::optional<StandIn> keeper(std::in_place, stage);
  const Result result = stage.run(job(*keeper));
  stage.world.run_for(1ms);
  keeper.reset();
  stage.keeper().start();
  return result;
}

// The table is as an interrupted cleaning leaves it: full, with room in a segment.
Task<StripeWriter::Result> fold_with_a_full_table(StandIn& keeper) {
  co_await keeper.take_over();
  co_await keeper.pad_table(0);
  LogFolder folder(keeper.owner, keeper.segments, keeper.extents);
  expect(co_await folder.poll(), "the story has read the log");
  const StripeWriter::Result result = co_await folder.fold();
  if (result == StripeWriter::Result::kNoRoom) co_await keeper.unpad_table();
  co_return result;
}

// Otherwise no segment could ever be freed, and writes would wait for the log for good.
void folding_leaves_the_last_segment_to_cleaning(Stage& stage) {
  stage.put_some(3);
  stage.world.run_for(100ms);
  expect(stand_in_for_keeper(stage, fold_with_a_full_table) == StripeWriter::Result::kNoRoom,
         "folding waits for cleaning");
  stage.until_folded();
}

// Folds until the probe, where the link to that copy breaks. The live slots still point into the log.
Task<> interrupt_a_fold(StandIn& keeper, std::string_view probe, size_t copy) {
  co_await keeper.take_over();
  {
    LogFolder folder(keeper.owner, keeper.segments, keeper.extents);
    const ProbeWatch watch([&](std::string_view name) {
      if (name == probe) keeper.owner.link(keeper.owner.view().copies.at(copy)).close();
    });
    expect(co_await folder.poll() && co_await folder.fold() == StripeWriter::Result::kInterrupted,
           "the story has interrupted a fold");
  }
  co_await sleep_for(keeper.owner.env(), 100ms);
  co_await keeper.owner.survey([](uint32_t) { return true; });
  while (!keeper.segments.counted()) co_await keeper.segments.count_more();
  for (auto& [id, state] : keeper.segments.all()) state.open = false;
}

Task<StripeWriter::Result> clean_what_only_a_checkpoint_points_at(StandIn& keeper) {
  co_await interrupt_a_fold(keeper, "checkpoints written", 0);
  const uint32_t victim = keeper.segments.all().begin()->first;
  Scratch scratch;
  Cleaner cleaner(keeper.owner, keeper.segments, keeper.extents, scratch);
  StripeWriter::Result result = StripeWriter::Result::kMoved;
  while (keeper.segments.find(victim) != nullptr && result == StripeWriter::Result::kMoved) {
    expect(cleaner.due(Cleaner::Mood::kShortOfMemory), "the segment is worth cleaning");
    result = co_await cleaner.clean_more();
  }
  co_return result;
}

void a_fold_is_interrupted_after_the_checkpoints(Stage& stage) {
  stage.put_some(3);
  stage.world.run_for(100ms);
  expect(stand_in_for_keeper(stage, clean_what_only_a_checkpoint_points_at) == StripeWriter::Result::kMoved,
         "the segment is cleaned");
  stage.home().kill();  // Before the next fold writes the checkpoint again.
  stage.until_failover();
}

// The fold ends before the checkpoints, so its segment holds only copies of records that are still in the
// log.
Task<StripeWriter::Result> clean_up_after_a_fold(StandIn& keeper) {
  co_await interrupt_a_fold(keeper, "stripes written", 1);
  co_await keeper.pad_table(0);
  for (const uint32_t id : keeper.padding) keeper.segments.find(id)->segment.damaged = true;
  Scratch scratch;
  Cleaner cleaner(keeper.owner, keeper.segments, keeper.extents, scratch);
  expect(cleaner.due(Cleaner::Mood::kShortOfMemory), "the segment is worth cleaning");
  const StripeWriter::Result result = co_await cleaner.clean_more();
  co_await keeper.unpad_table();
  co_return result;
}

void an_interrupted_fold_fills_the_table(Stage& stage) {
  stage.must_reach("unpublished copy dropped");
  stage.put_some(3);
  stage.world.run_for(100ms);
  expect(stand_in_for_keeper(stage, clean_up_after_a_fold) == StripeWriter::Result::kMoved,
         "copies that nothing points at need no room");
  stage.until_folded();
}

// As if the connection had broken half-way through the message that moves the live slots.
Task<> move_half_the_live_slots(ShardTerm& owner) {
  IndexWalk checkpoint(owner);
  expect(co_await checkpoint.read(owner.standbys().front()), "the story has read the checkpoint");
  Round round;
  bool moves = false;
  for (const auto [index, slot] : checkpoint.slots()) {
    if (slot.full() && std::exchange(moves, !moves))
      write_slot(round, owner, owner.link(owner.home()), owner.home(), index, slot);
  }
  expect(co_await round, "the story has moved some slots");
}

enum class Twist : uint8_t {
  kNone,
  kHalfMoved,    // The victim and the last segment then both hold live records.
  kWithinQuota,  // As when the table is full of narrow segments.
};

// The first try ends between the checkpoints and the live slots, so the second copies the victim again, and
// finds no room. Yields whether a later one frees a segment.
template <Twist twist>
Task<bool> clean_into_the_last_entry(StandIn& keeper) {
  co_await keeper.take_over();
  co_await keeper.pad_table(1);
  // They stand for segments that are all live.
  for (const uint32_t id : keeper.padding) {
    keeper.segments.find(id)->segment.damaged = true;
    keeper.segments.find(id)->live_bytes = keeper.owner.geometry().segment_bytes();
  }
  Scratch scratch;
  Cleaner cleaner(keeper.owner, keeper.segments, keeper.extents, scratch);
  bool interrupted = false;
  const ProbeWatch watch([&](std::string_view name) {
    if (name == "checkpoints written" && !std::exchange(interrupted, true))
      keeper.owner.link(keeper.owner.home()).close();
  });
  bool lacked_room = false;
  auto result = StripeWriter::Result::kInterrupted;
  for (int tries = 0; tries < 20 && result != StripeWriter::Result::kMoved; ++tries) {
    const bool hurries = tries == 0 || twist != Twist::kWithinQuota;
    if (!cleaner.due(hurries ? Cleaner::Mood::kShortOfMemory : Cleaner::Mood::kBusy)) co_return false;
    result = co_await cleaner.clean_more();
    lacked_room = lacked_room || result == StripeWriter::Result::kNoRoom;
    co_await sleep_for(keeper.owner.env(), 100ms);
    co_await keeper.owner.survey([](uint32_t) { return true; });
    if (tries == 0 && twist == Twist::kHalfMoved) co_await move_half_the_live_slots(keeper.owner);
  }
  expect(lacked_room, "the story filled the table");
  co_await keeper.unpad_table();
  co_return result == StripeWriter::Result::kMoved;
}

template <Twist twist>
void cleaning_is_interrupted_in_the_last_segment(Stage& stage) {
  stage.must_reach("segment cleaned");
  ClientProcess& client = stage.client();
  const uint64_t live_tenths = twist == Twist::kHalfMoved ? 8 : 6;
  for (uint64_t i = 0; i < stage.view().geometry().segment_bytes() * live_tenths / 10 / 340; ++i)
    stage.put(client, "k" + std::to_string(i), std::string(300, 'x'));
  stage.until_folded();
  expect(stand_in_for_keeper(stage, clean_into_the_last_entry<twist>), "cleaning frees a segment");
  stage.await_whole();
}

// Leaves two victims, each with half of its records in the last segment, which has no room for the rest.
// Their ages decide the order in which the cleaner tries the three, and which of them it first tries to
// empty.
template <int kOldest>
Task<bool> clean_two_split_victims(StandIn& keeper) {
  co_await keeper.take_over();
  std::vector<uint32_t> ids;
  for (const auto& [id, state] : keeper.segments.all()) ids.push_back(id);
  expect(ids.size() == 2, "the story has two victims");
  co_await keeper.pad_table(1);
  for (const uint32_t id : keeper.padding) {
    keeper.segments.find(id)->segment.damaged = true;
    keeper.segments.find(id)->live_bytes = keeper.owner.geometry().segment_bytes();
  }
  Scratch scratch;
  StripeWriter writer(keeper.owner, keeper.segments, keeper.extents, &Report::cleaned_bytes);
  for (const uint32_t id : ids) {
    SegmentWalk walk(keeper.owner, keeper.segments);
    walk.begin(id);
    std::vector<Candidate> records;
    co_await walk.read_more(*keeper.segments.find(id), scratch, records);
    records.resize(records.size() / 3);
    expect(co_await writer.move_live(records) == StripeWriter::Result::kMoved,
           "the story has split a victim");
  }
  for (auto& [id, state] : keeper.segments.all()) {
    if (state.open) ids.push_back(id);
    state.open = false;
  }
  for (int age = 0; age < 3; ++age) keeper.segments.find(ids.at((kOldest + age) % 3))->born -= (3 - age) * 1h;

  Cleaner cleaner(keeper.owner, keeper.segments, keeper.extents, scratch);
  auto result = StripeWriter::Result::kInterrupted;
  for (int tries = 0; tries < 40 && result != StripeWriter::Result::kMoved; ++tries) {
    // None can be added to, as if interrupted copies had used up their room.
    for (const uint32_t id : ids) keeper.segments.find(id)->doomed = true;
    if (!cleaner.due(Cleaner::Mood::kShortOfMemory)) co_return false;
    result = co_await cleaner.clean_more();
  }
  co_await keeper.unpad_table();
  co_return result == StripeWriter::Result::kMoved;
}

template <int kOldest>
void two_victims_are_split_into_the_last_segment(Stage& stage) {
  stage.must_reach("segment cleaned");
  ClientProcess& client = stage.client();
  for (uint64_t i = 0; i < stage.view().geometry().segment_bytes() * 17 / 10 / 340; ++i)
    stage.put(client, "k" + std::to_string(i), std::string(300, 'x'));
  stage.until_folded();
  bool taken_back = false;
  const ProbeWatch watch([&](std::string_view name) { taken_back |= name == "records taken back"; });
  expect(stand_in_for_keeper(stage, clean_two_split_victims<kOldest>) && taken_back,
         "cleaning frees a segment");
  stage.await_whole();
}

Task<bool> fill_the_table(StandIn& keeper) {
  co_await keeper.take_over();
  co_await keeper.pad_table(0);
  co_return true;
}

void dead_keepers_leave_many_empty_segments(Stage& stage) {
  ClientProcess& client = stage.client("sword");
  stand_in_for_keeper(stage, fill_the_table);
  for (int i = 0; i < 100; ++i) {
    stage.keeper().threads().back()->turn_cost = 5ms;
    expect(stage.put(client, "sword", std::to_string(i)).status == TESSERA_OK, "no put is refused");
    stage.world.run_for(5ms);
  }
}

// Where the table has as many entries as there are ids, and is full, a freed id is the next to be given out.
Task<> give_id_to_narrower_segment(StandIn& keeper, uint32_t id) {
  Segment narrower = keeper.segments.find(id)->segment;
  --narrower.k;
  narrower.columns.pop_back();
  expect(co_await keeper.segments.erase(id), "a segment is erased");
  keeper.segments.all()[id] = {.segment = narrower, .born = keeper.owner.env().now()};
}

Task<bool> walk_on_after_an_id_is_reused(StandIn& keeper) {
  co_await keeper.take_over();
  co_await keeper.pad_table(1);
  SegmentWalk walk(keeper.owner, keeper.segments);
  walk.begin(keeper.padding.front());
  expect(walk.current() != nullptr, "the story walks a segment");
  co_await give_id_to_narrower_segment(keeper, keeper.padding.front());
  const bool walks_on = walk.current() != nullptr;
  co_await keeper.unpad_table();
  co_return walks_on;
}

void a_segment_is_replaced_under_a_walk(Stage& stage) {
  stage.put_some();
  expect(!stand_in_for_keeper(stage, walk_on_after_an_id_is_reused), "the walk ends with its segment");
  stage.await_whole();
}

// Yields how many blocks were moved.
Task<int> move_after_an_id_is_reused(StandIn& keeper) {
  co_await keeper.take_over();
  co_await keeper.pad_table(keeper.owner.geometry().max_segments - keeper.segments.all().size() - 1);
  keeper.segments.find(keeper.padding.front())->segment.columns.back() = {};
  Rebuilder mover(keeper.owner, keeper.segments, keeper.extents);
  mover.plan();
  expect(mover.due() != Time::max(), "the story has lost a block");
  co_await give_id_to_narrower_segment(keeper, keeper.padding.front());
  int moved = 0;
  const ProbeWatch watch([&](std::string_view name) { moved += name == "block moved"; });
  co_await mover.move_more();
  co_await keeper.unpad_table();
  co_return moved;
}

void a_segment_is_replaced_before_its_block_moves(Stage& stage) {
  stage.put_some();
  expect(stand_in_for_keeper(stage, move_after_an_id_is_reused) == 0, "the move ends with its segment");
  stage.await_whole();
}

}  // namespace

std::vector<Story> segment_table_stories() {
  return {
      {"FoldingLeavesTheLastSegmentToCleaning", folding_leaves_the_last_segment_to_cleaning, {}, {}},
      {"AnInterruptedFoldFillsTheTable", an_interrupted_fold_fills_the_table, {}, {}},
      {"AFoldIsInterruptedAfterTheCheckpoints",
       a_fold_is_interrupted_after_the_checkpoints,
       {},
       {"drop_saved_copy"}},
      {"DeadKeepersLeaveManyEmptySegments", dead_keepers_leave_many_empty_segments, {.servers = 3}, {}},
      {"TwoVictimsAreSplitAndTheFirstIsOldest", two_victims_are_split_into_the_last_segment<0>, {}, {}},
      {"TwoVictimsAreSplitAndTheSecondIsOldest", two_victims_are_split_into_the_last_segment<1>, {}, {}},
      {"TwoVictimsAreSplitAndTheLastSegmentIsOldest", two_victims_are_split_into_the_last_segment<2>, {}, {}},
      {"ASegmentIsReplacedUnderAWalk", a_segment_is_replaced_under_a_walk, {}, {}},
      {"ASegmentIsReplacedBeforeItsBlockMoves", a_segment_is_replaced_before_its_block_moves, {}, {}},
      {"CleaningIsInterruptedInTheLastSegment",
       cleaning_is_interrupted_in_the_last_segment<Twist::kNone>,
       {},
       {}},
      {"CleaningIsInterruptedAmongTheLiveSlots",
       cleaning_is_interrupted_in_the_last_segment<Twist::kHalfMoved>,
       {},
       {}},
      {"TheTableIsFullAndGarbageIsWithinItsShare",
       cleaning_is_interrupted_in_the_last_segment<Twist::kWithinQuota>,
       {},
       {}},
  };
}

}  // namespace tessera::sim
