// Reads arbitrary bytes as a segment entry, and follows an arbitrary range through what it describes.
#include "format/segment.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/random.h"

namespace tessera {
namespace {

void fuzz(FuzzedDataProvider& input) {
  Geometry geometry{.extent_bytes = 4 * kKiB, .cell_bytes = 64};
  geometry.k = input.ConsumeIntegralInRange<uint32_t>(1, kMaxColumns - 1);
  geometry.m = input.ConsumeIntegralInRange<uint32_t>(1, kMaxColumns - geometry.k);
  const auto offset = input.ConsumeIntegral<uint32_t>();
  const auto length = input.ConsumeIntegral<uint16_t>();
  const bool forge_check = input.ConsumeBool();
  std::vector<char> entry(segment_entry_bytes(geometry));
  input.ConsumeData(entry.data(), entry.size());
  if (forge_check) store(&entry[8], mix(~load<uint64_t>(entry.data())));

  const auto segment = decode_segment(geometry, bytes_in(entry));
  if (!segment) return;
  std::string again = encode_segment(*segment);
  TESSERA_CHECK(again.size() <= entry.size() && again.starts_with(bytes_in(entry).substr(0, kWordBytes)),
                "an entry is not what its fields encode to");
  for_each_cell(geometry, *segment, offset, length, [&](CellPiece piece) {
    TESSERA_CHECK(piece.column + geometry.m < segment->columns.size() &&
                      piece.extent_offset + piece.length <= geometry.extent_bytes &&
                      piece.range_offset + piece.length <= length,
                  "a piece lies outside the segment's data, or outside the range");
  });
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  tessera::fuzz(input);
  return 0;
}
