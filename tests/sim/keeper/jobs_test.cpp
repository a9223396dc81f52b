// Each of a keeper's main jobs, run alone.
#include <gmock/gmock.h>

#include "format/frame_list.h"
#include "keeper/compaction/clean.h"
#include "keeper/compaction/dead_frames.h"
#include "keeper/compaction/fold.h"
#include "keeper/failover/checkpoint.h"
#include "keeper/failover/log_transfer.h"
#include "keeper/failover/replay.h"
#include "keeper/failover/survivors.h"
#include "keeper/repair/scrub.h"
#include "keeper/space/rebuild.h"
#include "sim/keeper/lone_owner.h"

namespace tessera::sim {
namespace {

class Jobs : public JobTest {
 protected:
  const Copy& standby() const { return owner.standbys().front(); }
  Slot live_slot(SlotIndex index) { return slots_of(owner.home()).at(index); }

  void fold_all() {
    for (bool more = true; more;) {
      ASSERT_TRUE(cluster.run(folder.poll()));
      more = folder.log_bytes() > 0;
      if (more) ASSERT_EQ(cluster.run(folder.fold()), StripeWriter::Result::kMoved);
    }
  }

  LogFolder folder{owner, segments, extents};
  Scratch scratch;
};

TEST_F(Jobs, AFoldMovesOnlyLiveRecordsIntoStripesAndTellsTheCheckpoint) {
  put("sword", std::string(300, 'x'));
  const SlotAt sword = put("sword", "sharp");
  const SlotAt shield = put("shield", "round");
  fold_all();

  EXPECT_EQ(folded_value(live_slot(sword.index)), "sharp");
  EXPECT_EQ(folded_value(live_slot(shield.index)), "round");
  EXPECT_EQ(live_slot(sword.index).version(), sword.slot.version());
  EXPECT_EQ(slots_of(standby()), slots_of(owner.home()));
  EXPECT_EQ(segments.totals().keys, 2);
  ASSERT_EQ(segments.all().size(), 1);
  EXPECT_LT(segments.all().begin()->second.filled_bytes(owner.geometry()), 300);
}

TEST_F(Jobs, AFrameIsSkippedOnlyOnTheWordOfASoundHeaderAndSlot) {
  const SlotAt first = put("sword", std::string(400, 'x'));
  const uint64_t size = frame_bytes(kRecordHeaderBytes + 405);
  const auto in_chunk = [&](uint64_t offset) {
    return &cluster.servers.at(standby().member - 1)
                .region()[owner.layout().locate(standby(), owner.layout().log(RecordAddress{offset}))];
  };
  ChunkTable table;
  ASSERT_TRUE(cluster.run(read_chunk_table(owner, owner.home(), table)));
  const auto is_skipped = [&] {
    const uint32_t head = 0;
    std::vector<FramesToSkip> dead;
    EXPECT_TRUE(cluster.run(find_dead_frames(owner, standby(), table, {&head, 1}, dead)));
    return !dead.at(0).empty();
  };
  store(in_chunk(list_offset(size)), ListedSize(size));
  EXPECT_FALSE(is_skipped()) << "it is live";
  const SlotVersion far{first.slot.version() + (uint64_t{1} << 40)};
  set_slot(owner.home(), first.index, Slot::of_record(far, 1, first.slot.address(), 100, {}));
  EXPECT_FALSE(is_skipped()) << "its slot is damaged, and passes its check";

  set_slot(owner.home(), first.index, first.slot);
  put("sword", "sharp");
  EXPECT_TRUE(is_skipped());
  for (uint64_t offset = 0; offset < kFrameKeyAt; ++offset) {
    *in_chunk(offset) ^= 1;
    EXPECT_FALSE(is_skipped()) << "its header is damaged at " << offset;
    *in_chunk(offset) ^= 1;
  }
  for (const uint64_t wrong : {uint64_t{0}, size - 8, size + 8}) {
    store(in_chunk(list_offset(size)), ListedSize(wrong));
    EXPECT_FALSE(is_skipped()) << "its list says " << wrong;
  }
}

TEST_F(Jobs, AFoldThatCannotReachTheCheckpointLeavesTheRecordInTheLog) {
  const SlotAt sword = put("sword", "sharp");
  ASSERT_TRUE(cluster.run(folder.poll()));
  cluster.servers.at(standby().member - 1).kill();

  EXPECT_EQ(cluster.run(folder.fold()), StripeWriter::Result::kInterrupted);
  EXPECT_EQ(live_slot(sword.index), sword.slot);
  ChunkTable table;
  ASSERT_TRUE(cluster.run(read_chunk_table(owner, owner.home(), table)));
  EXPECT_FALSE(ChunkEntry(table.front()).free());
}

TEST_F(Jobs, AChunkIsClosedAlthoughItsOwnerHasAnnouncedAFillSinceTheReading) {
  const ChunkEntry open = ChunkEntry::opened(7, 1, 99);
  const auto store = [&](ChunkEntry entry) {
    owner.link(owner.home())
        .write(owner.layout().locate(owner.home(), CopyLayout::chunk_entry(0)),
               bytes_of(entry.word() ^ owner.home().mask()));
  };
  ChunkTable table;
  store(open);
  ASSERT_TRUE(cluster.run(read_chunk_table(owner, owner.home(), table)));
  store(open.with_fill());
  ASSERT_TRUE(cluster.run(close_chunks(owner, owner.home(), table, {0})));

  ChunkTable stored;
  ASSERT_TRUE(cluster.run(read_chunk_table(owner, owner.home(), stored)));
  EXPECT_EQ(stored.front(), open.with_fill().closed(std::nullopt).word());
  EXPECT_EQ(table.front(), stored.front());
}

TEST_F(Jobs, AFoldTakesTheDeathOfAHolderForNoLackOfRoom) {
  put("sword", "sharp");
  ASSERT_TRUE(cluster.run(folder.poll()));
  // The first CAS is for an extent of the new segment.
  cluster.network.on_send = [&](const Machine& /*from*/, const Machine& to, Bytes bytes) {
    if (&to == &cluster.servers.at(2).machine && bytes.front() == static_cast<char>(wire::Verb::kCas))
      cluster.world.after(0s, [&] { cluster.servers.at(2).kill(); });
  };

  EXPECT_EQ(cluster.run(folder.fold()), StripeWriter::Result::kInterrupted);
}

TEST_F(Jobs, ARebuildRestoresTheBlockOfALostServer) {
  const SlotAt sword = put("sword", std::string(300, 's'));
  fold_all();
  const Segment& segment = segments.all().begin()->second.segment;
  const auto lose = [&](uint32_t member) {
    cluster.servers.at(member - 1).kill();
    owner.mark_down(member);
  };
  const Slot slot = live_slot(sword.index);
  const uint32_t lost = segment.columns[0].member;
  ASSERT_GT(lost, 2) << "the test needs both copies";
  lose(lost);

  Rebuilder rebuilder(owner, segments, extents);
  cluster.run([](Extents& each) -> Task<bool> {
    co_await each.refresh();
    co_return true;
  }(extents));
  rebuilder.plan();
  ASSERT_GT(rebuilder.bytes_to_move(), 0);
  while (rebuilder.bytes_to_move() > 0) ASSERT_TRUE(cluster.run(rebuilder.move_more()));
  EXPECT_NE(segment.columns[0].member, lost);

  // With a second loss, the record can be read only if the new block is right.
  lose(segment.columns[1].member);
  EXPECT_EQ(folded_value(slot), std::string(300, 's'));
}

// A rebuild's step goes on until it has made something, so it would never wait or end.
TEST_F(Jobs, AFlowThatMayNotGoOnStillMakesOnePart) {
  for (const char* key : {"sword", "shield", "bow"}) put(key, std::string(300, 's'));
  fold_all();
  const Segment& segment = segments.all().begin()->second.segment;
  ASSERT_GT(segment.stripes, 1);
  const uint64_t cell = owner.geometry().cell_bytes;
  BlockMaker maker(owner.geometry(), owner.shard(), segment, 0, true, segment.columns[0]);
  const Flow flow{.bytes = 2 * cell, .bytes_per_s = kMiB, .most_unanswered = kMiB};
  EXPECT_EQ(cluster.run(maker.make_more(owner.env(), owner.reader(), flow, [] { return false; })),
            BlockMaker::Result::kGood);
  EXPECT_EQ(maker.bytes_made(), cell);
}

TEST_F(Jobs, ABlockThatIsRepairedWhileItMovesIsCopiedAgain) {
  const SlotAt sword = put("sword", "sharp");
  fold_all();
  const Segment& segment = segments.all().begin()->second.segment;
  const Column source = segment.columns[0];
  const MutableBytes region = cluster.servers.at(source.member - 1).region();
  region[bytes_in(region).find("swordsharp", source.extent * owner.geometry().extent_bytes) + 5] = 'S';
  View next = owner.view();
  next.spec.servers.at(source.member - 1).draining = true;
  ASSERT_TRUE(cluster.run(owner.commit(next)));

  Rebuilder rebuilder(owner, segments, extents);
  rebuilder.plan();
  bool stepped = false;
  cluster.spawn(
      [](Rebuilder& each, bool& done) -> Task<> { done = co_await each.move_more(); }(rebuilder, stepped));
  const auto has_copy = [&](ServerProcess& server) {
    return server.region().data() != region.data() &&
           bytes_in(server.region()).find("swordSharp") != Bytes::npos;
  };
  cluster.await("the damage is copied", [&] { return std::ranges::any_of(cluster.servers, has_copy); });
  Machine& target = std::ranges::find_if(cluster.servers, has_copy)->machine;
  cluster.network.block(target, cluster.operator_thread.machine());
  SegmentWalk walk(owner, segments);
  std::vector<Candidate> records;
  walk.begin(segment.id);
  ASSERT_EQ(cluster.run(walk.read_more(*walk.current(), scratch, records)), SegmentWalk::Result::kRead);
  ASSERT_TRUE(walk.has_repaired() && segment.columns[0] == source);
  cluster.network.unblock(target, cluster.operator_thread.machine());
  cluster.await("the step has ended", [&] { return stepped; });
  while (rebuilder.bytes_to_move() > 0) ASSERT_TRUE(cluster.run(rebuilder.move_more()));

  EXPECT_NE(segment.columns[0].member, source.member);
  EXPECT_EQ(folded_value(live_slot(sword.index)), "sharp");
}

TEST_F(Jobs, CleaningFreesASegmentOfGarbageAndKeepsItsLiveRecord) {
  const SlotAt sword = put("sword", "sharp");
  // A segment holds 8 KiB, so these fill the first and go on into the next.
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    put("shield", std::string(400, letter));
    fold_all();
  }
  const uint32_t first = segment_place(owner.geometry(), live_slot(sword.index).address()).id;

  Cleaner cleaner(owner, segments, extents, scratch);
  while (segments.find(first) != nullptr) {
    ASSERT_TRUE(cleaner.due(Cleaner::Mood::kShortOfMemory));
    ASSERT_EQ(cluster.run(cleaner.clean_more()), StripeWriter::Result::kMoved);
  }
  EXPECT_EQ(folded_value(live_slot(sword.index)), "sharp");
  EXPECT_EQ(slots_of(standby()), slots_of(owner.home()));
}

// A segment starts with a live record, and has much garbage behind it.
class Survivors : public Jobs {
 protected:
  // The record fills its stripes, so cleaning does not hold it back for the next part.
  const std::string sharp = std::string((2 * owner.geometry().stripe_bytes()) - kRecordHeaderBytes - 5, 's');

  void SetUp() override {
    logged = put("sword", sharp);
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      fold_all();
      put("shield", std::string(400, letter));
    }
    fold_all();
    retired = live_slot(logged.index);
    victim = segment_place(owner.geometry(), retired.address()).id;
    cleaner.set_keeps_notes(true);
  }

  void clean_a_part() {
    owner.spare().start_over();
    ASSERT_TRUE(cleaner.due(Cleaner::Mood::kIdle));
    ASSERT_EQ(cluster.run(cleaner.clean_more()), StripeWriter::Result::kMoved);
  }

  void finish_cleaning() {
    while (segments.find(victim) != nullptr && !HasFailure()) clean_a_part();
  }

  SlotAt logged;
  Slot retired;  // The record's slot in a retired copy.
  uint32_t victim = 0;
  Cleaner cleaner{owner, segments, extents, scratch};
};

// As when a fold was interrupted after it had told only the standby that has since been dropped.
TEST_F(Survivors, ACopyThatOnlyARetiredIndexPointsAtIsKept) {
  for (const Copy& copy : owner.view().copies) set_slot(copy, logged.index, logged.slot);
  finish_cleaning();

  set_slot(owner.home(), logged.index, retired);
  std::set<uint32_t> ids;
  for (const auto& [id, state] : segments.all()) ids.insert(id);
  ASSERT_TRUE(cluster.run(find_survivors(owner, segments, extents, ids)));
  ASSERT_NE(live_slot(logged.index), retired);
  EXPECT_EQ(folded_value(live_slot(logged.index)), sharp);
}

TEST_F(Survivors, CleaningStartsAgainAfterAReplay) {
  while (live_slot(logged.index) == retired && !HasFailure()) clean_a_part();
  ASSERT_NE(segments.find(victim), nullptr);
  set_slot(owner.home(), logged.index, retired);
  View next = owner.view();
  ++next.replayed_epoch;
  ASSERT_TRUE(cluster.run(owner.commit(next)));
  finish_cleaning();

  ASSERT_NE(live_slot(logged.index), retired);
  EXPECT_EQ(folded_value(live_slot(logged.index)), sharp);
}

// A segment starts with a dead record, and has a live one of 32 bytes just behind that.
class Deaths : public Jobs {
 protected:
  static constexpr uint64_t kDeadBytes = 4104;  // Its slot says 4160.

  void SetUp() override {
    put("shield", std::string(kDeadBytes - kRecordHeaderBytes - 6, '.'));
    sword = put("sword", "s").index;
    move_both_at_once();
    fold_all();
    victim = &segments.all().begin()->second;
    victim->open = false;
    put("shield", "new");
    fold_all();
    ASSERT_EQ(segment_place(owner.geometry(), live_slot(sword).address()).offset, kDeadBytes);
    ASSERT_EQ(victim->deaths.size(), 1);
  }

  // A fold would take them one at a time, and pad the first one's stripe.
  void move_both_at_once() {
    ASSERT_TRUE(cluster.run(folder.poll()));
    const std::array<uint32_t, 2> heads{0, ChunkEntry(folder.chunk_table().front()).units()};
    std::vector<ChunkBytes> chunks;
    ASSERT_TRUE(
        cluster.run(read_chunks(owner, standby(), folder.chunk_table(), heads, false, scratch, chunks)));
    std::vector<Candidate> records;
    for (const ChunkBytes& chunk : chunks)
      chunk.for_each_record(owner.codec(), false,
                            [&](Bytes bytes, RecordAddress at) { records.push_back({bytes, at}); });
    StripeWriter writer(owner, segments, extents, &Report::folded_bytes);
    ASSERT_EQ(cluster.run(writer.move_live(records)), StripeWriter::Result::kMoved);
  }

  // Returns how many bytes of the dead value were sent.
  uint64_t clean() {
    uint64_t sent = 0;
    cluster.network.on_send = [&](const Machine& /*from*/, const Machine& /*to*/, Bytes bytes) {
      sent += std::ranges::count(bytes, '.');
    };
    const uint32_t id = victim->segment.id;
    Cleaner cleaner(owner, segments, extents, scratch);
    while (segments.find(id) != nullptr && cleaner.due(Cleaner::Mood::kShortOfMemory) && !HasFailure())
      EXPECT_EQ(cluster.run(cleaner.clean_more()), StripeWriter::Result::kMoved);
    cluster.network.on_send = nullptr;
    EXPECT_EQ(segments.find(id), nullptr);
    return sent;
  }

  SlotIndex sword{};
  SegmentState* victim = nullptr;
};

TEST_F(Deaths, SpareCleaningTheirBytes) {
  EXPECT_LT(clean(), kDeadBytes / 20);
  EXPECT_EQ(folded_value(live_slot(sword)), "s");
}

TEST_F(Deaths, OfAnEarlierSegmentWithThatIdLoseNoRecord) {
  const auto version = static_cast<uint32_t>(uint64_t{live_slot(sword).version()});
  victim->deaths.push_back({kDeadBytes / kRecordAlignment, 30, version + 1});
  clean();
  EXPECT_EQ(folded_value(live_slot(sword)), "s");
}

TEST_F(Deaths, WhoseHeaderIsDamagedHideNoRecord) {
  const Column& column = victim->segment.columns[0];
  char* header = &cluster.servers.at(column.member - 1).region()[owner.reader().address(column, 0)];
  header[16] ^= 16;
  ASSERT_EQ(RecordCodec::peek_size(header), kDeadBytes + 32);
  clean();
  EXPECT_EQ(folded_value(live_slot(sword)), "s");
}

TEST_F(Deaths, WhoseSizeIsDamagedLeaveTheWalkAtARecordsStart) {
  const Column& column = victim->segment.columns[0];
  char* header = &cluster.servers.at(column.member - 1).region()[owner.reader().address(column, 0)];
  header[16] ^= 4;
  ASSERT_EQ(RecordCodec::peek_size(header), kDeadBytes - 8);
  clean();
  EXPECT_EQ(folded_value(live_slot(sword)), "s");
}

TEST_F(Deaths, AreReadWholeWhileAColumnIsLost) {
  const auto lost =
      std::ranges::find_if(victim->segment.columns, [](Column column) { return column.member > 2; });
  ASSERT_LT(lost - victim->segment.columns.begin(), 2) << "the test needs a column of data";
  cluster.servers.at(lost->member - 1).kill();
  owner.mark_down(lost->member);
  clean();
  EXPECT_EQ(folded_value(live_slot(sword)), "s");
}

TEST_F(Jobs, AReplayOfTheLogBringsACheckpointUpToTheLiveIndex) {
  put("sword", "blunt");
  fold_all();
  put("sword", "sharp");
  put("sword", "sharper");
  put("shield", "round");
  ASSERT_NE(slots_of(standby()), slots_of(owner.home()));

  ChunkTable table;
  Transferred done{.found = ReplaySet{}};
  ASSERT_TRUE(cluster.run(seal_log(owner, standby(), table)));
  ASSERT_TRUE(cluster.run(transfer_log(owner, standby(), table, {}, done, {}, {})));
  ASSERT_TRUE(cluster.run(replay(owner, segments, standby(), done.found->slots)));
  EXPECT_EQ(slots_of(standby()), slots_of(owner.home()));
}

TEST_F(Jobs, AReplayNeverLowersAVersion) {
  const SlotAt older = put("sword", "blunt");
  put("sword", "sharp");
  fold_all();
  const std::vector<Slot> before = slots_of(standby());

  ASSERT_TRUE(cluster.run(replay(owner, segments, standby(), {older})));
  EXPECT_EQ(slots_of(standby()), before);
}

TEST_F(Jobs, ANewStandbyIsCompleteOnlyOnceItHasEverySlotWithoutItsClaims) {
  const SlotAt sword = put("sword", "sharp");
  const std::vector<Slot> unclaimed = slots_of(owner.home());
  set_slot(owner.home(), sword.index, sword.slot.with_claims(2));
  View next = owner.view();
  next.copies.push_back(cluster.run(extents.new_copy(3, owner.layout().extents())).value());
  ASSERT_TRUE(cluster.run(owner.commit(next)));

  Checkpointer checkpointer(owner, extents);
  AsyncMutex freeing(owner.env());
  while (checkpointer.has_slots_to_copy()) {
    EXPECT_FALSE(owner.view().copies.back().complete);
    ASSERT_TRUE(cluster.run(checkpointer.copy_more(freeing)));
  }
  EXPECT_EQ(slots_of(owner.view().copies.back()), unclaimed);
  ASSERT_TRUE(cluster.run(checkpointer.copy_more(freeing)));
  // No failover has given this copy the put's chunk, so that took a step too.
  EXPECT_FALSE(owner.view().copies.back().complete);
  ASSERT_TRUE(cluster.run(checkpointer.copy_more(freeing)));
  EXPECT_TRUE(owner.view().copies.back().complete);
  EXPECT_FALSE(checkpointer.copy_due());
}

TEST_F(Jobs, AScrubRepairsACheckpointAndAsksForANewHomeOnlyForWideDamageToALiveSlot) {
  const SlotAt sword = put("sword", "sharp");
  fold_all();
  const Slot good = live_slot(sword.index);
  const Slot damaged(good.word() ^ Word{0, 0xFF00});
  const auto scrub_slots = [&] {
    Scrubber scrubber(owner, segments, scratch);
    scrubber.hurry();
    scrubber.due();
    EXPECT_TRUE(cluster.run(scrubber.scrub_more()));
    return scrubber.take_need_for_new_home();
  };

  set_slot(standby(), sword.index, damaged);
  EXPECT_FALSE(scrub_slots());
  EXPECT_EQ(slots_of(standby()).at(sword.index), good);

  set_slot(owner.home(), sword.index, damaged);
  EXPECT_FALSE(scrub_slots());
  EXPECT_EQ(live_slot(sword.index), good);

  set_slot(owner.home(), sword.index, Slot(good.word() ^ Word{0xFF00, 0xFF0100}));
  EXPECT_TRUE(scrub_slots());
}

// The count may be for damage that something else has found, and status shows lost keys only after it.
TEST_F(Jobs, AScrubThatWasAskedForEndsOnlyAfterAPendingCount) {
  View asking = owner.view();
  ++asking.spec.scrubs_requested;
  ASSERT_TRUE(cluster.run(owner.commit(asking)));
  segments.recount();
  Scrubber scrubber(owner, segments, scratch);
  scrubber.due();  // This begins the pass.
  const auto scrub = [&] {
    while (scrubber.due()) ASSERT_TRUE(cluster.run(scrubber.scrub_more()));
  };

  scrub();
  EXPECT_EQ(owner.view().scrubs_done, 0);
  while (!segments.counted()) ASSERT_TRUE(cluster.run(segments.count_more()));
  scrub();
  EXPECT_EQ(owner.view().scrubs_done, 1);
}

// As an interrupted fold leaves them, the live slots point into the log and the saved ones into stripes.
TEST_F(Jobs, AScrubAsksTheRecordsOfManySlotsTogether) {
  std::vector<SlotAt> logged;
  logged.reserve(16);
  while (logged.size() < 16) logged.push_back(put("item" + std::to_string(logged.size()), "value"));
  fold_all();
  for (const auto [index, slot] : logged) set_slot(owner.home(), index, slot);
  Scrubber scrubber(owner, segments, scratch);
  scrubber.hurry();
  scrubber.due();
  size_t messages = 0;
  cluster.network.on_send = [&](const Machine& from, const Machine& /*to*/, Bytes /*bytes*/) {
    messages += &from == &cluster.operator_thread.machine() ? 1 : 0;
  };

  ASSERT_TRUE(cluster.run(scrubber.scrub_more()));
  cluster.network.on_send = nullptr;
  EXPECT_LT(messages, logged.size());
  EXPECT_FALSE(scrubber.take_need_for_new_home());
  EXPECT_EQ(slots_of(owner.home()).at(logged.front().index), logged.front().slot);
}

TEST_F(Jobs, ASweepFreesOnlyItsOwnShardsExtentsThatNothingNames) {
  LoneOwner neighbour(cluster, ShardId{1});
  SegmentTable its_segments(neighbour);
  Extents its_extents(neighbour);
  ASSERT_TRUE(cluster.run(neighbour.lay_out(its_extents, its_segments)));
  ASSERT_TRUE(cluster.run(extents.sweep(segments)));
  const auto before = extents.free_extents();
  ASSERT_TRUE(cluster.run(extents.new_copy(1, owner.layout().extents())));
  ASSERT_LT(extents.free_extents().at(1), before.at(1));

  ASSERT_TRUE(cluster.run(extents.sweep(segments)));
  EXPECT_EQ(extents.free_extents(), before);
  EXPECT_THAT(extents.shards_present(), testing::ElementsAre(ShardId{0}, ShardId{1}));
}

}  // namespace
}  // namespace tessera::sim
