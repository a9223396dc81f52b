// Telling damage to a chunk from tearing, and repairing it.
#include "format/frames.h"

#include "format/samples.h"
#include "tessera/tessera.h"

namespace tessera {
namespace {

using State = Frame::State;
using States = std::vector<State>;

// Three frames, over what an earlier chunk left in the same places.
class ThreeFrames : public testing::Test {
 protected:
  std::string frames_of(uint64_t nonce) {
    std::string chunk;
    starts_.clear();
    for (const uint64_t size : {13, 0, 90}) {
      const std::string value = random_bytes(random_, size);
      const Buffer frame = codec_.encode_frame({.slot = SlotIndex{9},
                                                .version = SlotVersion{nonce},
                                                .replaced = SlotVersion{nonce - 1},
                                                .key = "key",
                                                .value = value});
      RecordCodec::mark_frame(frame.writable(), nonce, chunk.size());
      starts_.push_back(chunk.size());
      chunk += frame.bytes();
    }
    return chunk;
  }
  States states(ChunkEntry entry, std::string& chunk) const {
    States all;
    for (const Frame& frame : examine_chunk(codec_, entry, chunk)) all.push_back(frame.state);
    return all;
  }
  std::string wiped(uint64_t at, uint64_t count) const {
    std::string chunk = chunk_;
    for (char& byte : std::span(chunk).subspan(at, count)) byte = static_cast<char>(~byte);
    return chunk;
  }

  Random random_{1};
  const RecordCodec codec_{5, ShardId{3}};
  std::vector<uint64_t> starts_;
  const std::string stale_ = frames_of(41) + random_bytes(random_, 200);
  const std::string frames_ = frames_of(42);
  const std::string chunk_ = frames_ + stale_.substr(frames_.size());
  const ChunkEntry cut_ = ChunkEntry::opened(42, 1, 7).closed(std::nullopt);
  const ChunkEntry closed_ = cut_.closed(frames_.size());
};

TEST_F(ThreeFrames, SurviveAnyChangeToOneByte) {
  for (const ChunkEntry entry : {cut_, closed_, cut_.as_patched()}) {
    for (size_t at = 0; at < chunk_.size(); ++at) {
      for (int flips = 1; flips < 256; ++flips) {
        std::string chunk = chunk_;
        chunk[at] = static_cast<char>(chunk[at] ^ flips);
        const std::vector<Frame> frames = examine_chunk(codec_, entry, chunk);
        ASSERT_EQ(frames.size(), 3) << at;
        for (const Frame& frame : frames) {
          ASSERT_TRUE(frame.good() && RecordCodec::frame_size(chunk, 42, frame.offset)) << at;
          const auto record = codec_.decode(frame.record(), RecordCodec::Place::kLog).value_or(Record{});
          ASSERT_EQ(record.key, "key");
          ASSERT_EQ(record.value,
                    Bytes(chunk_).substr(frame.offset + kFrameHeadBytes + kRecordHeaderBytes + 3,
                                         record.value.size()));
        }
      }
    }
  }
}

TEST_F(ThreeFrames, AreNeverTakenForDamagedWhereverTheyAreTorn) {
  for (size_t arrived = 0; arrived <= frames_.size(); ++arrived) {
    std::string chunk = frames_.substr(0, arrived) + stale_.substr(arrived);
    const std::vector<Frame> frames = examine_chunk(codec_, cut_, chunk);
    for (const Frame& frame : frames) {
      ASSERT_TRUE(frame.state == State::kWhole || (frame.state == State::kTorn && frame.end() > arrived))
          << arrived;
    }
    ASSERT_GE(frames.empty() ? 0 : frames.back().end(),
              *std::prev(std::ranges::upper_bound(starts_, arrived)));
  }
}

TEST_F(ThreeFrames, NameARecordWhoseBodyIsBeyondRepair) {
  for (const ChunkEntry entry : {cut_, closed_}) {
    std::string chunk = wiped(starts_[2] + 50, 30);
    EXPECT_EQ(states(entry, chunk), (States{State::kWhole, State::kWhole, State::kDamaged}));
    chunk = wiped(starts_[1] - 20, 20);
    EXPECT_EQ(states(entry, chunk), (States{State::kDamaged, State::kWhole, State::kWhole}));
  }
}

TEST_F(ThreeFrames, ShowWhereHeadersAreBeyondRepair) {
  for (const ChunkEntry entry : {cut_, closed_}) {
    std::string chunk = wiped(0, starts_[2]);
    EXPECT_EQ(states(entry, chunk), (States{State::kUnreadable, State::kWhole}));
    chunk = wiped(starts_[2], 20);
    EXPECT_EQ(states(entry, chunk), (States{State::kWhole, State::kWhole, State::kUnreadable}));
  }
}

TEST_F(ThreeFrames, NeverPassForTornOnceTheirFillHasArrived) {
  for (uint64_t from = 0; from < frames_.size(); ++from) {
    std::string chunk = wiped(from, chunk_.size() - from);
    const std::vector<Frame> frames = examine_chunk(codec_, cut_, chunk, {42, frames_.size()});
    ASSERT_TRUE(!frames.empty() && frames.back().end() == frames_.size()) << from;
    ASSERT_EQ(std::ranges::count(frames, State::kTorn, &Frame::state), 0) << from;
  }
}

TEST_F(ThreeFrames, OweNothingToTheFillOfAnEarlierChunk) {
  std::string chunk = chunk_;
  EXPECT_EQ(examine_chunk(codec_, cut_, chunk, {41, chunk.size()}).size(), 3);
}

TEST_F(ThreeFrames, MayHaveGapsOnceTheyArePatched) {
  std::string chunk = wiped(starts_[1] - 20, 20);
  EXPECT_EQ(states(cut_.as_patched(), chunk), (States{State::kTorn, State::kWhole, State::kWhole}));
}

TEST(Frames, OfEverySizeGiveBackTheirRecords) {
  for (uint64_t size = kRecordHeaderBytes; size <= kMaxRecordBytes; size += kRecordAlignment)
    ASSERT_EQ(kFrameMarkBytes + inside_bytes(frame_bytes(size)), kFrameHeadBytes + size);
}

TEST(LargestFrame, IsRepaired) {
  Random random(2);
  const RecordCodec codec(5, ShardId{3});
  const std::string value = random_bytes(random, TESSERA_MAX_VALUE_BYTES);
  const Buffer frame = codec.encode_frame({.version = SlotVersion{1}, .key = "key", .value = value});
  RecordCodec::mark_frame(frame.writable(), 42, 0);
  std::string chunk(frame.bytes());
  chunk[100] ^= 4;
  chunk[3 * kMiB] ^= 1;
  const std::vector<Frame> frames =
      examine_chunk(codec, ChunkEntry::opened(42, 1, 7).closed(std::nullopt), chunk);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].state, State::kRepaired);
  EXPECT_TRUE(chunk == frame.bytes());
}

}  // namespace
}  // namespace tessera
