// Any two flipped bits are noticed in each stored structure. Every pair is tried, unless a test says
// otherwise.
#include "format/directory.h"
#include "format/frames.h"
#include "format/samples.h"

namespace tessera {
namespace {

void flip(std::string& bytes, size_t bit) {
  bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
}

// Counts the ways to flip one bit or two for which `is_noticed` fails.
size_t unnoticed(Bytes good, auto is_noticed) {
  size_t count = 0;
  std::string bytes;
  for (size_t first = 0; first < good.size() * 8; ++first) {
    for (size_t second = 0; second <= first; ++second) {
      bytes = good;
      flip(bytes, first);
      if (second != first) flip(bytes, second);
      if (!is_noticed(bytes) && ++count < 5) ADD_FAILURE() << "bits " << first << " and " << second;
    }
  }
  return count;
}

// The checks of these words are linear, so what holds for one word holds for all.
TEST(TwoFlips, InASlot) {
  const Slot slot = Slot::of_record(SlotVersion{7}, 99, RecordAddress{4096}, 1200, {.blind = true});
  EXPECT_EQ(unnoticed(bytes_of(slot), [](Bytes bytes) { return !load<Slot>(bytes.data()).intact(); }), 0);
}

// Epoch words, owner words, chunk entries and the other words of the directory.
TEST(TwoFlips, InACheckedWord) {
  EXPECT_EQ(unnoticed(bytes_of(with_word_check({5, 6})),
                      [](Bytes bytes) { return !passes_word_check(load<Word>(bytes.data())); }),
            0);
}

TEST(TwoFlips, NeverLeadARepairToTheWrongEmptySlot) {
  Random random(1);
  for (const Slot slot : {Slot::of_record(SlotVersion{1025}, 1, RecordAddress{0}, 32),
                          Slot::of_tombstone(SlotVersion{1026}, SlotVersion{1025}, RecordEpoch{1}),
                          Slot::unused(SlotVersion{0})}) {
    const auto leads_back = [&](Bytes bytes) {
      // A tenth of the pairs, because each search tries thousands of words.
      if (random.below(10) != 0) return true;
      const std::vector<Word> guesses = byte_check_neighbours(load<Word>(bytes.data()));
      const auto misleads = [&](Word guess) { return Slot(guess).plainly_empty() && Slot(guess) != slot; };
      return std::ranges::count(guesses, slot.word()) == 1 && std::ranges::none_of(guesses, misleads);
    };
    EXPECT_EQ(unnoticed(bytes_of(slot), leads_back), 0);
  }
}

TEST(TwoFlips, NeverHideTheOwnerOfAChunk) {
  Random random(4);
  const auto names_owner = [&](Bytes bytes) {
    const auto entry = load<ChunkEntry>(bytes.data());
    // One pair in forty, because each search tries thousands of words.
    return random.below(40) != 0 || entry.corrected() || entry.possible_owners().contains(77);
  };
  EXPECT_EQ(unnoticed(bytes_of(ChunkEntry::opened(42, 1, 77)), names_owner), 0);
}

TEST(TwoFlips, InAnExtentEntry) {
  for (const ExtentEntry entry : {ExtentEntry(), ExtentEntry(ShardId{3}, ExtentEntry::Use::kBlock, 0),
                                  ExtentEntry(ShardId{7}, ExtentEntry::Use::kCopy, 99)})
    EXPECT_EQ(
        unnoticed(bytes_of(entry), [](Bytes bytes) { return !load<ExtentEntry>(bytes.data()).intact(); }), 0);
}

TEST(TwoFlips, InASegmentEntry) {
  const Geometry geometry{.k = 1, .m = 1};
  for (uint32_t id = 0; id < 20; ++id) {
    const Segment segment{.id = id, .k = 1, .stripes = 3, .columns = {{1, 10 + id}, {2, 20}}};
    const auto has_lost_a_part = [&](Bytes bytes) {
      const auto found = decode_segment(geometry, bytes);
      if (!found) return true;
      const auto is_lost_or = [&](size_t i) {
        return found->columns[i].member == 0 || found->columns[i] == segment.columns[i];
      };
      return found->id == id && found->stripes == 3 && found->columns != segment.columns && is_lost_or(0) &&
             is_lost_or(1);
    };
    EXPECT_EQ(unnoticed(encode_segment(segment), has_lost_a_part), 0);
  }
}

TEST(TwoFlips, InAView) {
  const std::string good = publishable(View{.shard = ShardId{5}, .revision = 20, .epoch = Epoch{9}});
  Random random(2);
  for (int i = 0; i < 200'000; ++i) {
    std::string bytes = good;
    for (int flips = 0; flips < 2; ++flips) flip(bytes, random.below(good.size() * 8));
    ASSERT_TRUE(bytes == good || !parse_published(bytes));
  }
}

class TwoFlipsInALog : public testing::Test {
 protected:
  std::string frame(uint64_t nonce, uint64_t offset, Bytes value = "value") const {
    const Buffer frame = codec_.encode_frame({.slot = SlotIndex{9},
                                              .version = SlotVersion{nonce + offset},
                                              .replaced = SlotVersion{nonce + offset - 1},
                                              .key_tag = hash_.tag(),
                                              .key = "key",
                                              .value = value});
    RecordCodec::mark_frame(frame.writable(), nonce, offset);
    return std::string(frame.bytes());
  }
  // Whether the chunk's frames, of which `good` holds all, are back or reported as lost.
  bool accounts_for(Bytes good, ChunkEntry entry, std::string& chunk, bool may_lose) const {
    uint64_t end = 0;
    for (const Frame& found : examine_chunk(codec_, entry, chunk)) {
      if (found.offset >= good.size()) return false;
      const bool back = found.good() &&
                        bytes_in(inside_of_frame(found.bytes)) ==
                            good.substr(found.offset + kFrameMarkBytes, inside_of_frame(found.bytes).size());
      if (!back && !(may_lose && found.lost())) return false;
      end = found.end();
    }
    return end == good.size();
  }

  const RecordCodec codec_{5, ShardId{3}};
  const KeyHash hash_{"key", 5};
  const ChunkEntry cut_ = ChunkEntry::opened(42, 1, 7).closed(std::nullopt);
};

TEST_F(TwoFlipsInALog, InARecord) {
  const std::string good(record_of_frame(frame(42, 0)));
  const auto fails = [&](Bytes bytes) { return !codec_.decode(bytes, RecordCodec::Place::kLog); };
  EXPECT_EQ(unnoticed(good, fails), 0);
}

TEST_F(TwoFlipsInALog, InTheHeaderAndKeyThatAWriterReads) {
  const std::string good(record_of_frame(frame(42, 0)).substr(0, kRecordHeaderBytes + 3));
  const SlotAt seen{SlotIndex{9}, RecordCodec::peek_slot(good.data(), hash_.fingerprint(), RecordAddress{8})};
  ASSERT_TRUE(RecordCodec::starts_plain(good, seen, "key", hash_));
  // The writer makes no use of the record's checksum.
  const std::string checksum = good.substr(0, sizeof(uint64_t));
  const auto fails = [&](const std::string& rest) {
    return !RecordCodec::starts_plain(checksum + rest, seen, "key", hash_);
  };
  EXPECT_EQ(unnoticed(Bytes(good).substr(checksum.size()), fails), 0);
}

// Nothing behind this frame shows that it arrived, so damage to it is the most likely to pass for a tear.
TEST_F(TwoFlipsInALog, AreRepairedInTheLastFrameOfAChunkWhoseOwnerWasCut) {
  const std::string good = frame(42, 0);
  const std::string stale = frame(41, good.size());
  const auto is_back = [&](const std::string& bytes) {
    std::string chunk = bytes + stale;
    return accounts_for(good, cut_.as_patched(), chunk, false);
  };
  EXPECT_EQ(unnoticed(good, is_back), 0);
}

// A sample of the pairs: anywhere, or near the ends of the pieces, of the frame and of its CRCs.
TEST_F(TwoFlipsInALog, AreRepairedInALongFrameOfAPatchedChunk) {
  Random random(5);
  const std::string good = frame(42, 0, random_bytes(random, (3 * kPieceBytes) + 5));
  const uint64_t bits = good.size() * 8;
  for (int i = 0; i < 150; ++i) {
    std::string chunk = good + std::string(64, '\0');
    for (int flips = 0; flips < 2; ++flips) {
      const uint64_t edge = random.below(2) * random.below(4) * kPieceBytes * 8;
      flip(chunk, i % 10 == 0 ? random.below(bits) : (edge + bits + random.below(800) - 400) % bits);
    }
    ASSERT_TRUE(accounts_for(good, cut_.as_patched(), chunk, false)) << i;
  }
}

// A sample of the pairs, in frames of one piece and of two.
TEST_F(TwoFlipsInALog, InSeveralFrames) {
  Random random(3);
  std::string good;
  std::vector<uint64_t> ends;
  // With the key, these sizes leave no padding, where a flipped bit would mean nothing.
  for (const uint64_t size : {uint64_t{5}, uint64_t{13}, uint64_t{101}, kPieceBytes + 5}) {
    ends.push_back(good.size());
    good += frame(42, good.size(), random_bytes(random, size));
  }
  ends.push_back(good.size());
  for (int i = 0; i < 5000; ++i) {
    std::string chunk = good + std::string(64, '\0');
    // Near the ends of frames, where their marks, headers and trailers are.
    for (int flips = 0; flips < 2; ++flips)
      flip(chunk, ((ends[random.below(ends.size())] * 8) + (good.size() * 8) + random.below(800) - 400) %
                      (good.size() * 8));
    ASSERT_TRUE(accounts_for(good, i % 2 == 0 ? cut_ : cut_.closed(good.size()), chunk, true)) << i;
  }
}

}  // namespace
}  // namespace tessera
