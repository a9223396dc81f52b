#include "format/offspring.h"

#include "format/layout.h"

namespace tessera {
namespace {

// Slots keep their numbers and their bytes. Each position becomes two.
View half_from(const View& whole, uint32_t begin) {
  const CopyLayout layout(whole);
  View half = whole;
  ++half.splits;
  half.read_from.clear();
  half.bridge_streams();
  half.index_parts.clear();
  half.index_slots = 0;
  for (Copy& copy : half.copies) copy.extents.resize(layout.extents_before_index());
  for (const IndexMap::Part& part : layout.index().parts()) {
    if (part.begin - begin >= kMiddle) continue;
    IndexPart& kept = half.index_parts.emplace_back(part);
    kept.begin = 2 * (part.begin - begin);
    kept.width *= 2;
    half.index_slots += kept.live_slots();
    for (size_t i = 0; i < half.copies.size(); ++i) {
      std::ranges::copy(
          std::span(whole.copies[i].extents)
              .subspan(layout.extents_before_index() + part.first_extent, extents_of(part, whole.geometry())),
          std::back_inserter(half.copies[i].extents));
    }
  }
  return half;
}

}  // namespace

uint8_t label_for(const View& view, Bytes key) {
  if (!view.is_to_split()) return 0;
  return KeyHash(key, view.geometry().hash_seed).slice(view.geometry().shards, view.splits + 1U).label();
}

bool is_sorted(const View& view, const Segment& segment) {
  return view.slice().with_label(segment.slice).splits > view.splits;
}

bool is_its_own(const View& view, const Segment& segment) {
  const HashSlice slice = view.slice().with_label(segment.slice);
  return slice.contains(view.slice()) || view.slice().contains(slice);
}

bool is_aligned(const View& view) {
  return std::ranges::count(view.index_parts, kMiddle, &IndexPart::begin) != 0;
}

View upper_half(const View& view, std::span<const Copy> heads) {
  View child = half_from(view, kMiddle);
  child.shard = view.slice().child();
  child.keeper.clear();
  child.drafts = 0;
  // Clients take its keys from any view of the parent that still has them.
  child.origin = {child.term, ++child.revision};
  for (size_t i = 0; i < heads.size(); ++i)
    std::ranges::copy(heads[i].extents, child.copies[i].extents.begin());
  return child;
}

View lower_half(const View& view, View child) {
  View parent = half_from(view, 0);
  // Two whole specs may not fit one view.
  std::erase_if(child.spec.servers,
                [&](const ServerSpec& server) { return child.member_at(server.address) == nullptr; });
  child.spec = {.servers = std::move(child.spec.servers)};
  parent.offspring = archive::encode(std::move(child));
  return parent;
}

std::optional<View> offspring_of(const View& parent) {
  if (parent.offspring.empty()) return std::nullopt;
  std::optional<View> child = archive::decode<View>(parent.offspring);
  if (!child || child->copies.empty()) return std::nullopt;
  child->read_from = {child->copies.front()};
  for (ServerSpec& server : std::exchange(child->spec, parent.spec).servers) {
    if (child->spec.find(server.address) == nullptr) child->spec.servers.push_back(std::move(server));
  }
  return child;
}

void add_shards(Spec& spec, uint32_t shards) {
  std::vector<uint32_t>& groups = spec.shard_groups;
  while (!groups.empty() && groups.size() < shards) {
    const auto count = static_cast<uint32_t>(groups.size());
    if (spec.splits_from == 0) spec.splits_from = count;
    groups.resize(2 * size_t{count});
    std::copy_n(groups.begin(), count, groups.begin() + count);
  }
}

}  // namespace tessera
