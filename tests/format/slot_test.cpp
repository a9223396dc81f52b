// The words that are swapped whole: slots, chunk entries and extent entries.
#include "format/slot.h"

#include "format/anchor.h"
#include "format/chunk.h"
#include "format/directory.h"
#include "format/record.h"
#include "format/samples.h"

namespace tessera {
namespace {

TEST(Slot, KeepsEachFieldWhateverTheOthersHold) {
  Random random(1);
  for (int i = 0; i < 100'000; ++i) {
    const SlotVersion version = SlotVersion{random_bits(random, 48)};
    const auto fingerprint = static_cast<uint32_t>(random_bits(random, 15));
    const RecordAddress address = RecordAddress{random_bits(random, 36) * kRecordAlignment};
    const uint64_t size = random_bits(random, 8);
    const auto claims = static_cast<uint32_t>(random_bits(random, 6));
    const bool blind = random.below(2) == 0;
    const bool expires = random.below(2) == 0;
    const bool annotated = random.below(2) == 0;
    const Slot first = Slot::of_record(version, fingerprint, RecordAddress{random_bits(random, 39)}, size,
                                       {blind, expires, annotated});
    const Slot slot = first.with_claims(claims).with_address(address);
    ASSERT_TRUE(slot.intact() && slot.full());
    ASSERT_EQ(std::tuple(slot.version(), slot.fingerprint(), slot.address(), slot.length(), slot.claims(),
                         slot.blind(), slot.expires(), slot.annotated()),
              std::tuple(version, fingerprint, address, size, claims, blind, expires, annotated));
    ASSERT_EQ(slot.granted_number(), version + 1 + claims);
    ASSERT_EQ(slot.with_claims(0).with_address(first.address()), first);
  }
}

TEST(Slot, LengthCoversEveryRecordSizeAndWastesLittle) {
  for (uint64_t size = kRecordHeaderBytes; size <= kMaxRecordBytes; ++size) {
    const uint64_t length =
        Slot::of_record(SlotVersion{1}, 0, RecordAddress{kAddressSpace - kRecordAlignment}, size).length();
    if (length < size || (length - size) * (size <= 64 * kKiB ? 64 : 32) > size)
      FAIL() << size << " became " << length;
  }
}

TEST(Slot, AnEmptyOneRemembersItsDeleteThroughAClaim) {
  Random random(2);
  for (int i = 0; i < 100'000; ++i) {
    const SlotVersion replaced = SlotVersion{random_bits(random, 47)};
    const SlotVersion version = replaced + 1 + random_bits(random, 6) + (random.below(2) * kEmptySlotJump);
    const auto epoch = static_cast<RecordEpoch>(random_bits(random, kRecordEpochBits));
    const Slot empty = Slot::of_tombstone(version, replaced, epoch);
    const Slot claimed =
        empty.with_claims(1).with_fingerprint(static_cast<uint32_t>(random_bits(random, 15)));
    ASSERT_TRUE(claimed.intact() && !claimed.full());
    ASSERT_EQ(std::tuple(claimed.version(), claimed.deleted_version(), claimed.deleted_in_epoch()),
              std::tuple(version, replaced, epoch));
    ASSERT_EQ(claimed.granted_number(), version + 2 + kEmptySlotJump);
    ASSERT_EQ(claimed.with_claims(0), empty);
    ASSERT_TRUE(empty.plainly_empty() && !empty.expires() && !empty.annotated());
  }
}

// Calls visit(word) for every change within one byte.
void for_each_damage(Word word, auto visit) {
  for (size_t at = 0; at < kWordBytes; ++at) {
    for (int change = 1; change < 256; ++change) {
      Word damaged = word;
      mutable_bytes_of(damaged)[at] = static_cast<char>(bytes_of(word)[at] ^ change);
      visit(damaged);
    }
  }
}

TEST(Slot, ShowsAnyChangeWithinOneByte) {
  for (const Slot slot : {Slot::unused(SlotVersion{0}),
                          Slot::of_record(SlotVersion{7}, 99, RecordAddress{4096}, 1200, {.blind = true})})
    for_each_damage(slot.word(), [](Word word) { ASSERT_FALSE(Slot(word).intact()); });
}

TEST(Slot, ShowsAnyThreeFlippedBits) {
  const auto bit = [](int at) { return at < 64 ? Word{1ULL << at, 0} : Word{0, 1ULL << (at - 64)}; };
  const Word word = Slot::of_record(SlotVersion{7}, 99, RecordAddress{4096}, 1200).word();
  for (int first = 0; first < 128; ++first) {
    for (int second = 0; second < first; ++second) {
      for (int third = 0; third < second; ++third)
        ASSERT_FALSE(Slot(word ^ bit(first) ^ bit(second) ^ bit(third)).intact());
    }
  }
}

TEST(Slot, RandomBytesSeldomPassAndNotAsAnEmptyOne) {
  Random random(4);
  int passed = 0;
  for (int i = 0; i < 1 << 20; ++i) {
    const Slot slot(Word{random.next(), random.next()});
    ASSERT_TRUE(slot.full() || !slot.intact());
    passed += slot.intact() ? 1 : 0;
  }
  EXPECT_LT(passed, 1200);
}

// Of the changes that pass the check, one in 2^23 should fit, whichever bytes they hit.
TEST(Slot, DamageThatPassesItsCheckDoesNotFitItsAnchor) {
  Random random(5);
  int passed = 0;
  int fitted = 0;
  for (int i = 0; i < 1 << 22; ++i) {
    const Slot slot =
        Slot::of_record(SlotVersion{random_bits(random, 46)}, static_cast<uint32_t>(random_bits(random, 15)),
                        RecordAddress{random_bits(random, 39)}, 24 + random.below(2000));
    ASSERT_TRUE(Anchor(slot).vouches_for(slot.with_claims(3)));
    Word change;
    for (uint64_t bytes = 1 + random.below(3); bytes > 0; --bytes)
      mutable_bytes_of(change)[1 + random.below(kWordBytes - 1)] = static_cast<char>(1 + random.below(255));
    const Slot damaged(slot.word() ^ with_byte_check(change));
    passed += damaged.intact() ? 1 : 0;
    fitted += Anchor(slot).vouches_for(damaged) ? 1 : 0;
  }
  EXPECT_GT(passed, 1 << 20);
  EXPECT_LE(fitted, 2);
}

TEST(ChunkEntry, KeepsItsChunkWhenItIsClosed) {
  Random random(3);
  for (int i = 0; i < 10'000; ++i) {
    const uint64_t nonce = random_bits(random, ChunkEntry::kNonceBits);
    const auto units = static_cast<uint32_t>(random_bits(random, 16));
    const uint64_t connection = random_bits(random, ChunkEntry::kConnectionBits);
    const ChunkEntry open = ChunkEntry::opened(nonce, units, connection);
    ASSERT_TRUE(open.open() && !open.free() && !open.used());
    ASSERT_EQ(open.connection(), connection);
    for (const auto used : {std::optional<uint64_t>(), {0}, {random_bits(random, 32)}}) {
      const ChunkEntry closed = open.closed(used);
      ASSERT_FALSE(closed.open() || closed.free());
      ASSERT_EQ(std::tuple(closed.nonce(), closed.units(), closed.used()), std::tuple(nonce, units, used));
    }
  }
}

TEST(ChunkEntry, CorrectsOneFlippedBitAndNeverMistakesTwo) {
  const auto bit = [](int at) { return at < 64 ? Word{1ULL << at, 0} : Word{0, 1ULL << (at - 64)}; };
  const ChunkEntry open = ChunkEntry::opened(0xabcdef01234, 3, 77);
  for (const ChunkEntry entry : {ChunkEntry(), open, open.closed(5000), open.as_patched()}) {
    ASSERT_TRUE(entry.intact());
    for (int first = 0; first < 128; ++first) {
      const ChunkEntry flipped(entry.word() ^ bit(first));
      ASSERT_FALSE(flipped.intact());
      ASSERT_EQ(flipped.corrected().value_or(flipped).word(), entry.word());
      for (int second = 0; second < first; ++second)
        ASSERT_FALSE(ChunkEntry(flipped.word() ^ bit(second)).corrected());
    }
  }
}

TEST(ExtentEntry, BelongsToOneShardOrIfDamagedToNone) {
  const ExtentEntry entry(ShardId{kMaxShards - 1}, ExtentEntry::Use::kFirstOfCopy, 0x1234);
  for (ShardId shard{}; shard < kMaxShards; ++shard)
    EXPECT_EQ(entry.belongs_to(shard), shard == kMaxShards - 1);
  EXPECT_FALSE(ExtentEntry().belongs_to(ShardId{0}));
  for_each_damage(entry.word(), [](Word word) {
    ASSERT_FALSE(std::bit_cast<ExtentEntry>(word).belongs_to(static_cast<ShardId>(low_bits(word.low, 16))));
  });
}

}  // namespace
}  // namespace tessera
