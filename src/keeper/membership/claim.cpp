#include "keeper/membership/claim.h"

#include "format/directory.h"

namespace tessera {

Task<Belonging> claim_server(Link& link, Geometry geometry, Coordinator& coordinator, bool may_claim) {
  const uint64_t region_bytes = link.welcome().region_bytes;
  if (Directory(geometry).first_extent(geometry.extent_bytes, region_bytes) >=
      region_bytes / geometry.extent_bytes)
    co_return Belonging::kTooSmall;
  const RegionHeader ours = RegionHeader::of(geometry);
  Word found;
  Round reading;
  reading.read(link, kRegionHeaderAt, mutable_bytes_of(found));
  if (!co_await reading) co_return Belonging::kUndecided;
  if (found == Word{}) {
    if (!may_claim) co_return Belonging::kUndecided;
    const auto entries = co_await coordinator.list(kSpecKey);
    const auto spec = entries ? archive::decode<Spec>(value_of(*entries)) : std::nullopt;
    if (!spec || RegionHeader::of(spec->geometry) != ours) co_return Belonging::kUndecided;
    Round claiming;
    claiming.cas(link, kRegionHeaderAt, {}, as_word(ours), found);
    if (!co_await claiming) co_return Belonging::kUndecided;
  }
  co_return found == Word{} || ours.may_be(found) ? Belonging::kOurs : Belonging::kForeign;
}

}  // namespace tessera
