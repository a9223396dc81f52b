#include "format/segment.h"

#include "base/random.h"
#include "format/checked_word.h"

namespace tessera {
namespace {

// A CRC, so that no three flipped bits pass.
uint64_t column_check(uint32_t id, uint64_t bits) {
  return with_word_check({bits, id + uint64_t{1}}).high >> 48;
}
bool is_header(Word word) { return word.high == mix(~word.low); }
uint64_t entry_bytes(uint64_t columns) {
  return kWordBytes + round_up(columns * sizeof(uint64_t), kWordBytes);
}

}  // namespace

std::vector<uint32_t> Segment::suspects() const {
  std::vector<uint32_t> sets(k);
  for (uint32_t column = 0; column < k; ++column) sets[column] = 1U << column;
  for (uint32_t column = 0; column < k && columns.size() >= k + 2; ++column) {
    for (uint32_t other = column + 1; other < columns.size(); ++other)
      sets.push_back((1U << column) | (1U << other));
  }
  return sets;
}

void correct_segment_header(char* entry) {
  const auto header = load<Word>(entry);
  if (header != Word{}) store(entry, nearest_intact(header, is_header).value_or(header));
}

uint64_t segment_entry_bytes(const Geometry& geometry) { return entry_bytes(geometry.columns()); }

std::string encode_segment(const Segment& segment) {
  const uint64_t fields = segment.id | (uint64_t{segment.stripes} << 32) | (uint64_t{segment.slice} << 49) |
                          (uint64_t{segment.damaged} << 57) | (uint64_t{segment.k} << 58) |
                          (uint64_t{segment.packed} << 63);
  std::string entry(bytes_of(Word{fields, mix(~fields)}));
  for (const Column& column : segment.columns) {
    const uint64_t bits = column.member | (uint64_t{column.extent} << 24);
    entry.append(bytes_of(bits | (column_check(segment.id, bits) << 48)));
  }
  entry.resize(entry_bytes(segment.columns.size()));
  return entry;
}

std::optional<Segment> decode_segment(const Geometry& geometry, Bytes entry) {
  const auto header = load<Word>(entry.data());
  if (!is_header(header)) return std::nullopt;
  Segment segment{.id = static_cast<uint32_t>(header.low),
                  .k = static_cast<uint32_t>(low_bits(header.low >> 58, 5)),
                  .stripes = static_cast<uint32_t>(low_bits(header.low >> 32, 17)),
                  .packed = (header.low >> 63) != 0,
                  .damaged = (header.low >> 57 & 1) != 0,
                  .slice = static_cast<uint8_t>(header.low >> 49)};
  if (segment.k == 0 || segment.k > geometry.k) return std::nullopt;
  segment.columns.resize(segment.k + geometry.m);
  for (size_t column = 0; column < segment.columns.size(); ++column) {
    const auto word = load<uint64_t>(entry.data() + kWordBytes + (column * sizeof(uint64_t)));
    const uint64_t bits = low_bits(word, 48);
    if (word >> 48 != column_check(segment.id, bits)) continue;
    segment.columns[column] = {static_cast<uint32_t>(low_bits(bits, 24)), static_cast<uint32_t>(bits >> 24)};
  }
  return segment;
}

}  // namespace tessera
