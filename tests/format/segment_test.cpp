// Segment entries, the way that bytes are dealt to columns, and the erasure code.
#include "format/segment.h"

#include <set>

#include "format/code.h"
#include "format/samples.h"

namespace tessera {
namespace {

Segment random_segment(Random& random, const Geometry& geometry) {
  Segment segment{.id = static_cast<uint32_t>(random_bits(random, 30)),
                  .k = 1 + static_cast<uint32_t>(random.below(geometry.k)),
                  .stripes = static_cast<uint32_t>(random_bits(random, 17)),
                  .packed = random.below(2) == 0,
                  .damaged = random.below(2) == 0,
                  .slice = static_cast<uint8_t>(random.next())};
  while (segment.columns.size() < segment.k + geometry.m) {
    segment.columns.push_back(
        {static_cast<uint32_t>(random_bits(random, 24)), static_cast<uint32_t>(random_bits(random, 24))});
  }
  return segment;
}

std::optional<Segment> through_table(const Geometry& geometry, std::string entry) {
  entry.resize(segment_entry_bytes(geometry));
  return decode_segment(geometry, entry);
}

TEST(SegmentEntry, DecodesToWhatWasEncoded) {
  Random random(1);
  for (int i = 0; i < 10'000; ++i) {
    Geometry geometry{.k = 1 + static_cast<uint32_t>(random.below(kMaxColumns - 1))};
    geometry.m = 1 + static_cast<uint32_t>(random.below(kMaxColumns - geometry.k));
    const Segment segment = random_segment(random, geometry);
    const Segment read = through_table(geometry, encode_segment(segment)).value_or(Segment{});
    ASSERT_EQ(
        std::tuple(read.id, read.k, read.stripes, read.packed, read.damaged, read.slice),
        std::tuple(segment.id, segment.k, segment.stripes, segment.packed, segment.damaged, segment.slice));
    ASSERT_TRUE(read.columns == segment.columns);
  }
  EXPECT_FALSE(through_table({.k = 4, .m = 1}, ""));
}

TEST(SegmentEntry, AFlippedBitLosesTheEntryOrOneColumnButNeverMisleads) {
  Random random(2);
  const Geometry geometry{.k = 8, .m = 2};
  const Segment segment = random_segment(random, geometry);
  for (size_t bit = 0; bit < (kWordBytes + (segment.columns.size() * 8)) * 8; ++bit) {
    std::string entry = encode_segment(segment);
    entry[bit / 8] = static_cast<char>(entry[bit / 8] ^ (1 << (bit % 8)));
    decltype(segment.columns) expected;
    if (bit >= kWordBytes * 8) {
      expected = segment.columns;
      expected[(bit / 64) - 2] = {};
    }
    ASSERT_TRUE(through_table(geometry, entry).value_or(Segment{}).columns == expected) << bit;
  }
}

TEST(Cells, EachByteOfASegmentHasAPlaceOfItsOwn) {
  const Geometry geometry{.k = 5, .m = 1, .extent_bytes = 512, .cell_bytes = 64};
  Random random(3);
  for (uint32_t k = 1; k <= geometry.k; ++k) {
    const Segment segment{.k = k};
    std::set<std::pair<uint32_t, uint64_t>> places;
    uint64_t visited = 0;
    for (uint64_t offset = 0, length = 0; offset < geometry.segment_bytes(); offset += length) {
      length = random.below(200);
      for_each_cell(geometry, segment, offset, length, [&](CellPiece piece) {
        ASSERT_EQ(offset + piece.range_offset, visited);
        ASSERT_LT(piece.column, k);
        ASSERT_LE(piece.extent_offset + piece.length, geometry.extent_bytes);
        for (uint64_t i = 0; i < piece.length; ++i) places.emplace(piece.column, piece.extent_offset + i);
        visited += piece.length;
      });
    }
    EXPECT_EQ(visited, segment.capacity(geometry));
    EXPECT_EQ(places.size(), visited);
  }
}

// Lengths and offsets are odd and short too: ISA-L changes its method below 16, 32 and 64 bytes.
TEST(ErasureCode, AnyRangeOfAnyColumnDecodesFromAnyKOthers) {
  Random random(4);
  constexpr size_t kLength = 301;
  for (uint32_t k = 1; k < kMaxColumns; ++k) {
    for (uint32_t m = 1; k + m <= kMaxColumns; ++m) {
      ErasureCode code(k, m);
      std::string data = random_bytes(random, k * kLength);
      std::string parity(m * kLength, '\0');
      const auto cells = code.encode_stripe(kLength, data.data(), parity.data());
      for (uint32_t lost = 0; lost < k + m; ++lost) {
        uint32_t sources = 0;
        while (std::cmp_less(std::popcount(sources), k))
          sources |= (1U << random.below(k + m)) & ~(1U << lost);
        const size_t length = 1 + random_bits(random, 8);
        const size_t offset = random.below(kLength - length + 1);
        std::vector<char*> from;
        for (uint32_t column = 0; column < k + m; ++column) {
          if ((sources >> column & 1) != 0) from.push_back(cells[column] + offset);
        }
        std::string decoded(length, '\0');
        code.decode(lost, sources, from, decoded);
        ASSERT_EQ(decoded, Bytes(cells[lost] + offset, length)) << k << "+" << m << ", column " << lost;
      }
    }
  }
}

}  // namespace
}  // namespace tessera
