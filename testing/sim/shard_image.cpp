#include "sim/shard_image.h"

#include "format/offspring.h"

namespace tessera::sim {

ShardImage::ShardImage(Cluster& cluster, const View& its_view)
    : view(its_view), geometry(view.geometry()), layout(view), cluster_(cluster) {}

ServerProcess* ShardImage::server(uint32_t member) const {
  const Member* found = view.member(member);
  if (found == nullptr) return nullptr;
  const auto process =
      std::ranges::find_if(cluster_.servers, [&](const auto& each) { return each.is(*found, view); });
  return process != cluster_.servers.end() ? &*process : nullptr;
}

bool ShardImage::is_working() const {
  return view.active && server(view.copies.front().member) != nullptr && shows_epoch(view.copies.front());
}

bool ShardImage::shows_epoch(const Copy& copy) const {
  return load<EpochWord>(&server(copy.member)->region()[Directory(geometry).signs(view.shard)]).epoch ==
         view.epoch;
}

View ShardImage::published(const Copy& copy) const {
  const Directory directory(geometry);
  const Bytes region = bytes_in(server(copy.member)->region());
  const auto word = load<EpochWord>(&region[directory.signs(view.shard)]);
  return parse_published(region.substr(directory.view(view.shard, word.side))).value_or(View{});
}

std::string ShardImage::read(const Copy& copy, CopyOffset offset, uint64_t length) const {
  const Bytes region = bytes_in(server(copy.member)->region());
  std::string bytes;
  layout.for_each_part(copy, offset, length, [&](RegionOffset address, uint64_t /*done*/, uint64_t count) {
    bytes.append(region.substr(address, count));
  });
  return bytes;
}

std::vector<Slot> ShardImage::slots(const Copy& copy) const {
  std::vector<Slot> slots(layout.index().end_of_numbers(), Slot::unused(SlotVersion{}));
  for (const IndexPart& part : layout.index().parts()) {
    const std::string bytes = read(copy, layout.slot(part.first_live_slot()), part.live_slots() * kWordBytes);
    for (uint32_t i = 0; i < part.live_slots(); ++i)
      slots[part.first_live_slot() + i] = Slot(load<Word>(&bytes[i * kWordBytes]) ^ copy.mask());
  }
  return slots;
}

std::vector<Segment> ShardImage::segments(const Copy& copy) const {
  const std::string table = read(copy, layout.segment_entry(0), layout.segment_table_bytes());
  std::vector<Segment> segments;
  for (size_t at = 0; at < table.size(); at += segment_entry_bytes(geometry)) {
    if (auto segment = decode_segment(geometry, Bytes(table).substr(at));
        segment && is_its_own(view, *segment))
      segments.push_back(std::move(*segment));
  }
  return segments;
}

std::vector<std::string> ShardImage::logged(const Copy& copy) const {
  const std::string table = read(copy, CopyOffset{0}, layout.log_units() * kWordBytes);
  std::vector<std::string> records;
  for (uint32_t unit = 0; unit < layout.log_units(); ++unit) {
    const ChunkEntry entry(load<Word>(&table[unit * kWordBytes]) ^ copy.mask());
    if (entry.units() == 0 || unit + entry.units() > layout.log_units()) continue;
    const std::string chunk = read(copy, layout.log(RecordAddress{unit * geometry.log_unit_bytes}),
                                   entry.units() * geometry.log_unit_bytes);
    for (uint64_t at = 0; const auto size = RecordCodec::frame_size(chunk, entry.nonce(), at); at += *size) {
      const Bytes bytes = record_of_frame(Bytes(chunk).substr(at, *size));
      if (decode(bytes, RecordAddress{0})) records.emplace_back(Bytes(chunk).substr(at, *size));
    }
  }
  return records;
}

MutableBytes ShardImage::column(const Segment& segment, uint32_t index) const {
  ServerProcess* holder = server(segment.columns[index].member);
  if (holder == nullptr) return {};
  return holder->region().subspan(segment.columns[index].extent * geometry.extent_bytes,
                                  geometry.extent_bytes);
}

std::optional<std::string> ShardImage::target(const Copy& copy, Slot slot) const {
  if (in_log(geometry, slot.address())) {
    return read(copy, layout.log(slot.address()),
                std::min(slot.length(), layout.log_bytes_from(slot.address())));
  }
  const SegmentPlace place = segment_place(geometry, slot.address());
  const auto segment =
      decode_segment(geometry, read(copy, layout.segment_entry(place.id), segment_entry_bytes(geometry)));
  std::optional<std::string> bytes = "";
  if (!segment || segment->id != place.id) return bytes;
  for_each_cell(geometry, *segment, place.offset, slot.length(), [&](CellPiece piece) {
    const Bytes extent = bytes_in(column(*segment, piece.column));
    if (extent.empty()) bytes.reset();
    if (bytes) bytes->append(extent.substr(piece.extent_offset, piece.length));
  });
  return bytes;
}

std::optional<Record> ShardImage::decode(Bytes bytes, RecordAddress address) const {
  return RecordCodec(geometry.hash_seed, view.shard)
      .decode(bytes, in_log(geometry, address) ? RecordCodec::Place::kLog : RecordCodec::Place::kStripe);
}

}  // namespace tessera::sim
