// Records, and the frames that hold them in a log.
#include "format/record.h"

#include "format/samples.h"
#include "tessera/tessera.h"

namespace tessera {
namespace {

using Place = RecordCodec::Place;

auto fields_of(const Record& r) {
  return std::tuple(r.slot, r.version, r.replaced, r.write_id, r.key_tag, r.epoch, r.tombstone, r.blind,
                    r.ghost, r.expires_at_ms, r.key, r.value, r.request_ids);
}

Bytes record_in(const Buffer& frame) { return record_of_frame(frame.bytes()); }

TEST(Record, DecodesToWhatWasEncoded) {
  Random random(1);
  const RecordCodec codec(5, 3);
  const std::string bytes = random_bytes(random, TESSERA_MAX_VALUE_BYTES);
  const auto some = [&](uint64_t size) {
    return Bytes(bytes).substr(random.below(bytes.size() - size + 1), size);
  };
  for (int i = 0; i < 3000; ++i) {
    const bool largest = i == 0;
    const uint64_t replaced = random_bits(random, 47);
    const Record record{.slot = static_cast<uint32_t>(random_bits(random, 32)),
                        .version = replaced + 1 + random_bits(random, 6),
                        .replaced = replaced,
                        .write_id = random_bits(random, kWriteIdBits),
                        .key_tag = static_cast<uint32_t>(random_bits(random, 22)),
                        .epoch = static_cast<uint32_t>(random.below(kRecordEpochs)),
                        .tombstone = random.below(2) == 0,
                        .blind = random.below(2) == 0,
                        .ghost = random.below(2) == 0,
                        .expires_at_ms = largest ? INT64_MAX : static_cast<int64_t>(random_bits(random, 3)),
                        .key = some(largest ? kMaxKeyBytes : random_bits(random, 10)),
                        .value = some(largest ? bytes.size() : random_bits(random, 16)),
                        .request_ids = some(sizeof(RequestId) * (largest ? 4096 : random_bits(random, 2)))};
    const Buffer frame = codec.encode_frame(record);
    ASSERT_EQ(frame.size(), largest ? largest_frame(bytes.size(), 4096) : frame_bytes(record.stored_size()));
    // A slot's length is rounded up, so a reader has some bytes too many.
    const std::string read = std::string(record_in(frame)).append(some(random.below(40)));
    ASSERT_TRUE(fields_of(codec.decode(read, Place::kLog).value_or(Record{})) == fields_of(record)) << i;
  }
}

class OneRecord : public testing::Test {
 protected:
  const RecordCodec codec_{5, 3};
  const Record record_{
      .slot = 9, .version = 4, .replaced = 3, .expires_at_ms = 77, .key = "key", .value = "value"};
  const Buffer frame_ = codec_.encode_frame(record_);
};

TEST_F(OneRecord, IsRefusedIfAnyBitIsFlippedOrItIsCutShort) {
  for (size_t bit = 0; bit < record_.size() * 8; ++bit) {
    std::string bytes(record_in(frame_));
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(codec_.decode(bytes, Place::kLog)) << bit;
    EXPECT_FALSE(codec_.decode(record_in(frame_).substr(0, bit / 8), Place::kLog)) << bit;
  }
}

TEST_F(OneRecord, PassesOnlyInItsOwnClusterShardAndPlace) {
  std::string bytes(record_in(frame_));
  EXPECT_FALSE(RecordCodec(77, 3).decode(bytes, Place::kLog));
  EXPECT_FALSE(RecordCodec(5, 4).decode(bytes, Place::kLog));
  EXPECT_FALSE(codec_.decode(bytes, Place::kStripe));
  RecordCodec::move_to_stripe(bytes.data());
  EXPECT_FALSE(codec_.decode(bytes, Place::kLog));
  EXPECT_TRUE(codec_.decode(bytes, Place::kStripe));
}

TEST_F(OneRecord, ItsFrameParsesOnlyWhereItWasAppended) {
  RecordCodec::mark_frame(frame_.writable(), 42, 64);
  const std::string chunk = std::string(64, '\0').append(frame_.bytes());
  EXPECT_EQ(RecordCodec::frame_size(chunk, 42, 64), frame_.size());
  EXPECT_FALSE(RecordCodec::frame_size(chunk, 43, 64));
  EXPECT_FALSE(RecordCodec::frame_size(chunk.substr(8), 42, 56));
  EXPECT_FALSE(RecordCodec::frame_size(chunk.substr(0, chunk.size() - 1), 42, 64));
}

}  // namespace
}  // namespace tessera
