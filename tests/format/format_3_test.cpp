// format-3.hex holds bytes as format 3 stores them. Clients, keepers and servers of different releases share
// such bytes, so a release that fails here needs a new kFormatVersion. Never edit the file to make it pass.
#include "format/chunk.h"
#include "format/code.h"
#include "format/directory.h"
#include "format/layout.h"
#include "format/record.h"
#include "format/stored_samples.h"

namespace tessera {
namespace {

std::string expect_sample(const std::string& name, Bytes written) {
  return expect_sample_in("format-3.hex", name, written);
}

const Geometry kGeometry{.cluster_id = 0x0102030405060709,
                         .hash_seed = 0x1112131415161718,
                         .k = 3,
                         .m = 2,
                         .shards = 12,
                         .lease_ms = 100,
                         .max_value_bytes = 4 * kMiB,
                         .max_request_ids = 4096,
                         .view_bytes = 64 * kKiB,
                         .max_segments = 1000,
                         .extent_bytes = 2 * kMiB,
                         .cell_bytes = 16 * kKiB,
                         .log_bytes = 32 * kMiB,
                         .log_unit_bytes = 8 * kKiB,
                         .first_index_slots = 40'000};

TEST(Format3, Words) {
  expect_sample("full-slot", bytes_of(Slot::of_record(SlotVersion{1234}, 0x5432, RecordAddress{0x12345678},
                                                      70'000, {.blind = true})
                                          .with_claims(5)));
  expect_sample("expiring-slot", bytes_of(Slot::of_record(SlotVersion{2}, 1, RecordAddress{8}, 40,
                                                          {.expires = true, .annotated = true})));
  expect_sample("empty-slot",
                bytes_of(Slot::of_tombstone(SlotVersion{1234}, SlotVersion{1230}, RecordEpoch{13})));
  expect_sample("anchor", bytes_of(Anchor(Slot::unused(SlotVersion{0x123456789abc}))));
  const ChunkEntry chunk = ChunkEntry::opened(0xabcdef01234, 3, 77);
  expect_sample("open-chunk", bytes_of(chunk));
  expect_sample("closed-chunk", bytes_of(chunk.closed(5000)));
  expect_sample("chunk-fill", bytes_of(ChunkFill(0xabcdef01234, 5000)));
  expect_sample("extent-entry", bytes_of(ExtentEntry(ShardId{7}, ExtentEntry::Use::kFirstOfCopy, 99)));
  expect_sample("region-header", bytes_of(RegionHeader::of(kGeometry)));
  expect_sample("signs", bytes_of(Signs{{.epoch = Epoch{1}, .full = 1, .revision = 2}}));
  expect_sample("priority", bytes_of(PriorityWord{.key = 3, .since_ms = 4, .ticket = 5}));
  expect_sample("owner", bytes_of(OwnerWord{.term = 6, .connection = 7}));
  expect_sample("mask", bytes_of(Copy{.salt = 99}.mask()));
}

TEST(Format3, WhereThingsLie) {
  const KeyHash hash("player:42", kGeometry.hash_seed);
  const CopyLayout layout(kGeometry, 90'000);
  const Directory directory(kGeometry);
  const std::vector<uint64_t> numbers{hash.shard(kGeometry.shards),
                                      hash.fingerprint(),
                                      hash.tag(),
                                      layout.buckets(hash)[0],
                                      layout.buckets(hash)[1],
                                      layout.buckets(hash)[2],
                                      layout.chunk_fill(3),
                                      layout.segment_entry(1007),
                                      layout.log(RecordAddress{0}),
                                      layout.slot(SlotIndex{0}),
                                      layout.slots(),
                                      directory.signs(ShardId{5}),
                                      directory.call(ShardId{5}),
                                      directory.owner(ShardId{5}),
                                      directory.report(ShardId{5}),
                                      directory.draft(ShardId{5}),
                                      directory.priorities(ShardId{5}),
                                      directory.view(ShardId{5}, 1),
                                      directory.extent_entry(9),
                                      segment_address(kGeometry, {1007, 24})};
  expect_sample("places", bytes_in(numbers));
  EXPECT_EQ(layout.anchor(SlotIndex{3}), layout.slot(SlotIndex{90'000}) + 12U);
}

TEST(Format3, Records) {
  const RecordCodec codec(kGeometry.hash_seed, ShardId{5});
  const RequestId id{.low = 1, .high = 2, .forget_at_s = 3};
  const Buffer frame = codec.encode_frame({.slot = SlotIndex{77},
                                           .version = SlotVersion{1234},
                                           .replaced = SlotVersion{1230},
                                           .key_tag = 0x2abcde,
                                           .epoch = RecordEpoch{13},
                                           .place = 17,
                                           .blind = true,
                                           .expires_at_ms = 1'800'000'000'000,
                                           .key = "player:42",
                                           .value = "gold=7",
                                           .request_ids = bytes_of(id),
                                           .kept_version = {8, 9}});
  RecordCodec::mark_frame(frame.writable(), 0xabcdef01234, 0);
  const std::string chunk = expect_sample("frame", frame.bytes());
  EXPECT_EQ(RecordCodec::frame_size(chunk, 0xabcdef01234, 0), chunk.size());

  RecordCodec::move_to_stripe(frame.data() + kFrameHeadBytes);
  const std::string stripe = expect_sample("record-in-stripe", record_of_frame(frame.bytes()));
  const Record record = codec.decode(stripe, RecordCodec::Place::kStripe).value_or(Record{});
  EXPECT_EQ(std::tuple(record.key, record.value, record.version, record.expires_at_ms, record.request_ids),
            std::tuple("player:42", "gold=7", 1234, 1'800'000'000'000, bytes_of(id)));
  expect_sample("padding", bytes_of(codec.padding_mark(4096)));
}

TEST(Format3, Segments) {
  const Segment segment{.id = 1007,
                        .k = 3,
                        .stripes = 100,
                        .packed = true,
                        .columns = {{1, 10}, {2, 20}, {3, 30}, {4, 40}, {5, 50}}};
  const std::string entry = expect_sample("segment-entry", encode_segment(segment));
  ASSERT_EQ(entry.size(), segment_entry_bytes(kGeometry));
  EXPECT_TRUE(decode_segment(kGeometry, entry).value_or(Segment{}).columns == segment.columns);

  std::string data = "first cell. second cell third cell. ";
  std::string parity(24, '\0');
  ErasureCode(3, 2).encode_stripe(12, data.data(), parity.data());
  expect_sample("parity", parity);
}

TEST(Format3, Views) {
  const View view{.shard = ShardId{5},
                  .revision = 20,
                  .term = 3,
                  .keeper = "keeper#1",
                  .origin = {2, 19},
                  .drafts = 1,
                  .epoch = Epoch{9},
                  .active = true,
                  .replayed_epoch = Epoch{7},
                  .fenced_epoch = Epoch{8},
                  .index_slots = 90'000,
                  .rehashes = 2,
                  .index_epoch = Epoch{6},
                  .index_churns = true,
                  .restart_version = SlotVersion{11},
                  .loss = {ShardId{5}, 2, true, true, false, 6, {5}, {7}},
                  .losses_accepted = 1,
                  .scrubs_done = 4,
                  .last_member = 6,
                  .members = {{5, "a:7100", 55, 500, true}, {6, "b:7100", 66, 600, false}},
                  .retired_runs = {15, 16},
                  .retired_former_runs = {15},
                  .retired_writes = 21,
                  .copies = {{5, 99, true, {1, 2}}},
                  .retired = {{6, 101, true, {3}}},
                  .endings = {{Epoch{8}, 5}},
                  .spec = {.level = 3,
                           .serial = 12,
                           .geometry = kGeometry,
                           .tuning = {1, 2, 3, 4, 5, 6, 7, 8},
                           .servers = {{"a:7100", "rack", 1, true}},
                           .shard_groups = {1, 0},
                           .scrubs_requested = 13,
                           .losses_accepted = 14}};
  const std::string bytes = expect_sample("view", publishable(view));
  EXPECT_EQ(publishable(parse_published(bytes).value_or(View{})), bytes);
}

}  // namespace
}  // namespace tessera
