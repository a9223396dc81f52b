#include "keeper/membership/claim.h"

#include "format/directory.h"

namespace tessera {
namespace {

// Empty if the server is.
Task<std::optional<Belonging>> read_header(Link& link, const Geometry& geometry) {
  const uint64_t region_bytes = link.welcome().region_bytes;
  if (Directory(geometry).first_extent(geometry.extent_bytes, region_bytes) >=
      region_bytes / geometry.extent_bytes)
    co_return Belonging::kTooSmall;
  Word found;
  Round reading;
  reading.read(link, kRegionHeaderAt, mutable_bytes_of(found));
  if (!co_await reading) co_return Belonging::kUndecided;
  if (found == Word{}) co_return std::nullopt;
  co_return RegionHeader::of(geometry).may_be(found) ? Belonging::kOurs : Belonging::kForeign;
}

Task<bool> etcd_holds(Coordinator& coordinator, const Geometry& geometry) {
  const auto entries = co_await coordinator.list(kSpecKey);
  const auto spec = entries ? archive::decode<Spec>(value_of(*entries)) : std::nullopt;
  co_return (spec && RegionHeader::of(spec->geometry) == RegionHeader::of(geometry));
}

Task<Belonging> put_header(Link& link, const Geometry& geometry) {
  const RegionHeader ours = RegionHeader::of(geometry);
  Word found;
  Round claiming;
  claiming.cas(link, kRegionHeaderAt, {}, as_word(ours), found);
  if (!co_await claiming) co_return Belonging::kUndecided;
  co_return found == Word{} || ours.may_be(found) ? Belonging::kOurs : Belonging::kForeign;
}

}  // namespace

Task<Belonging> claim_server(Link& link, Geometry geometry, Coordinator& coordinator, bool may_claim) {
  if (const auto belonging = co_await read_header(link, geometry)) co_return *belonging;
  if (!may_claim || !co_await etcd_holds(coordinator, geometry)) co_return Belonging::kUndecided;
  co_return co_await put_header(link, geometry);
}

Task<Belonging> Claimer::claim(Link& link, bool may_claim) {
  if (const auto belonging = co_await read_header(link, geometry_)) co_return *belonging;
  if (!may_claim) co_return Belonging::kUndecided;
  // A reading that is under way may be older than this server.
  for (const uint64_t wanted = readings_begun_ + 1; readings_done_ < wanted;) {
    if (readings_begun_ > readings_done_) {
      co_await read_.wait();
      continue;
    }
    ++readings_begun_;
    etcd_holds_it_ = co_await etcd_holds(coordinator_, geometry_);
    ++readings_done_;
    read_.notify();
  }
  if (!etcd_holds_it_) co_return Belonging::kUndecided;
  co_return co_await put_header(link, geometry_);
}

}  // namespace tessera
