// Records, and the frames that hold them in a log.
#include "format/record.h"

#include "format/extensions.h"
#include "format/samples.h"
#include "tessera/tessera.h"

namespace tessera {
namespace {

using Place = RecordCodec::Place;

auto fields_of(const Record& r) {
  return std::tuple(r.version, r.replaced, r.epoch, r.place, r.tombstone, r.blind, r.ghost, r.expires_at_ms,
                    r.key, r.value, r.request_ids, r.kept_version, r.extensions);
}

Bytes record_in(const Buffer& frame) { return record_of_frame(frame.bytes()); }

TEST(Record, DecodesToWhatWasEncoded) {
  Random random(1);
  const RecordCodec codec(5, ShardId{3});
  const std::string bytes = random_bytes(random, TESSERA_MAX_VALUE_BYTES);
  const auto some = [&](uint64_t size) {
    return Bytes(bytes).substr(random.below(bytes.size() - size + 1), size);
  };
  for (int i = 0; i < 3000; ++i) {
    const bool largest = i == 0;
    const SlotVersion replaced = SlotVersion{random_bits(random, 47)};
    std::string extensions;
    for (uint8_t tag = 1; tag < 4 && !largest; ++tag) {
      if (random.below(4) == 0) extensions += extension(tag, some(random_bits(random, 8)));
    }
    const Record record{.slot = SlotIndex{static_cast<uint32_t>(random_bits(random, 32))},
                        .version = replaced + 1 + random_bits(random, 6) + (random.below(2) * kEmptySlotJump),
                        .replaced = replaced,
                        .key_tag = static_cast<uint32_t>(random_bits(random, 22)),
                        .epoch = static_cast<RecordEpoch>(random.below(kRecordEpochs)),
                        .place = static_cast<uint32_t>(random.below(kPlaces)),
                        .tombstone = random.below(2) == 0,
                        .blind = random.below(2) == 0,
                        .ghost = random.below(2) == 0,
                        .expires_at_ms = largest ? INT64_MAX : static_cast<int64_t>(random_bits(random, 3)),
                        .key = some(largest ? kMaxKeyBytes : random_bits(random, 10)),
                        .value = some(largest ? bytes.size() : random_bits(random, 16)),
                        .request_ids = some(sizeof(RequestId) * (largest ? 4096 : random_bits(random, 2))),
                        .kept_version = {largest ? 1 : random_bits(random, 2), random_bits(random, 1)},
                        .extensions = extensions};
    const Buffer frame = codec.encode_frame(record);
    ASSERT_EQ(frame.size(), largest ? largest_frame(bytes.size(), 4096) : frame_bytes(record.stored_size()));
    const Record logged = RecordCodec::peek_logged(record_in(frame).data());
    ASSERT_EQ(std::pair(logged.slot, logged.key_tag), std::pair(record.slot, record.key_tag));
    // A slot's length is rounded up, so a reader has some bytes too many.
    const std::string read = std::string(record_in(frame)).append(some(random.below(40)));
    ASSERT_TRUE(fields_of(codec.decode(read, Place::kLog).value_or(Record{})) == fields_of(record)) << i;
  }
}

TEST(Record, AFrameIsTheSameWhetherOrNotItsDraftFits) {
  const RecordCodec codec(5, ShardId{3});
  const Record plain{.version = SlotVersion{1}, .key = "key", .value = "a value"};
  Record expiring = plain;
  expiring.expires_at_ms = 7;
  for (const Record& drafted : {plain, expiring}) {
    for (const Record& record : {plain, expiring}) {
      const Buffer draft = RecordCodec::draft_frame(drafted);
      const Buffer frame = codec.encode_frame(record, draft);
      EXPECT_EQ(frame.data() == draft.data(), drafted.size() == record.size());
      EXPECT_EQ(frame.bytes().substr(kFrameMarkBytes),
                codec.encode_frame(record).bytes().substr(kFrameMarkBytes));
    }
  }
}

TEST(Record, ItsSlotSaysWhetherAWriterMustReadIt) {
  const RecordCodec codec(5, ShardId{3});
  const KeyHash hash("key", 5);
  const RequestId id{.low = 1};
  const std::string extensions = extension(1, "");
  for (Record record : {Record{}, Record{.request_ids = bytes_of(id)}, Record{.kept_version = {1, 2}},
                        Record{.extensions = extensions}}) {
    const bool plain = record.size() == kRecordHeaderBytes;
    record.version = SlotVersion{1};
    record.key_tag = hash.tag();
    record.key = "key";
    const Buffer frame = codec.encode_frame(record);
    const Slot slot = record.to_slot(hash.fingerprint(), RecordAddress{8});
    EXPECT_EQ(slot.annotated(), !plain);
    EXPECT_EQ(RecordCodec::peek_slot(record_in(frame).data(), hash.fingerprint(), RecordAddress{8}), slot);
    EXPECT_EQ(RecordCodec::starts_plain(record_in(frame), {SlotIndex{0}, slot}, "key", hash), plain);
  }
}

TEST(Record, OneWhoseExtensionsAreMalformedIsRefused) {
  const RecordCodec codec(5, ShardId{3});
  const auto decodes = [&](const std::string& extensions) {
    const Buffer frame = codec.encode_frame({.version = SlotVersion{1}, .extensions = extensions});
    return codec.decode(record_in(frame), Place::kLog).has_value();
  };
  const std::string both = extension(1, "first") + extension(255, "second");
  EXPECT_TRUE(decodes(both));
  for (size_t size = 1; size < both.size(); ++size)
    EXPECT_EQ(decodes(both.substr(0, size)), size == extension(1, "first").size()) << size;
  EXPECT_FALSE(decodes(extension(0, "")));
  EXPECT_FALSE(decodes(extension(2, "") + extension(2, "")));
  EXPECT_FALSE(decodes(extension(2, "") + extension(1, "")));
}

class OneRecord : public testing::Test {
 protected:
  const RecordCodec codec_{5, ShardId{3}};
  const Record record_{.slot = SlotIndex{9},
                       .version = SlotVersion{4},
                       .replaced = SlotVersion{3},
                       .expires_at_ms = 77,
                       .key = "key",
                       .value = "value"};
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
  EXPECT_FALSE(RecordCodec(77, ShardId{3}).decode(bytes, Place::kLog));
  EXPECT_FALSE(RecordCodec(5, ShardId{4}).decode(bytes, Place::kLog));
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
