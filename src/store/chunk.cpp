#include "store/chunk.h"

#include "base/check.h"
#include "format/record.h"

namespace tessera {

Chunk::Chunk(std::shared_ptr<Route> route, std::vector<std::shared_ptr<Link>> links, uint32_t first_unit,
             uint32_t units, uint64_t unit_bytes, uint64_t nonce)
    : route_(std::move(route)),
      links_(std::move(links)),
      first_unit_(first_unit),
      units_(units),
      unit_bytes_(unit_bytes),
      nonce_(nonce) {}

void Chunk::for_each_entry(auto visit) const {
  for (size_t i = 0; i < links_.size(); ++i) {
    const Site& site = route_->sites[i];
    for (uint32_t unit = 0; unit < units_; ++unit) {
      visit(*links_[i], route_->layout.locate(site.copy, CopyLayout::chunk_entry(first_unit_ + unit)),
            site.mask, ChunkEntry::opened(nonce_, unit == 0 ? units_ : 0, links_[i]->welcome().connection));
    }
  }
}

void Chunk::close() {
  if (std::exchange(closed_, true)) return;
  for_each_entry([&](Link& link, uint64_t address, Word mask, ChunkEntry open) {
    link.cas(address, open.word() ^ mask, open.closed(used_).word() ^ mask);
  });
  // Others may be waiting for as much room as this.
  const bool large = units_ > 32;
  for (const auto& link : links_) large ? link->flush() : link->flush_within(kRideAlong);
}

void Chunk::take(Round& round, std::vector<Word>& before) const {
  before.resize(links_.size() * units_);
  size_t next = 0;
  for_each_entry([&](Link& link, uint64_t address, Word mask, ChunkEntry open) {
    round.cas(link, address, mask, open.word() ^ mask, before[next++]);
  });
}

bool Chunk::was_free(const std::vector<Word>& before) const {
  for (size_t i = 0; i < before.size(); ++i) {
    if (before[i] != route_->sites[i / units_].mask) return false;
  }
  return true;
}

uint64_t Chunk::append(Round& round, const Buffer& frame) {
  TESSERA_CHECK(frame.size() <= room(), "a frame would overrun its chunk");
  RecordCodec::mark_frame(frame.writable(), nonce_, used_);
  const uint64_t address = (first_unit_ * unit_bytes_) + used_;
  used_ += frame.size();
  // A long frame goes to the home at once too, so that the two transfers overlap.
  const bool waits = frame.size() < 32 * kKiB;
  for (size_t i = 0; i < links_.size(); ++i) {
    route_->layout.for_each_part(route_->sites[i].copy, route_->layout.log(address), frame.size(),
                                 [&](uint64_t at, uint64_t offset, uint64_t length) {
                                   const Bytes part(frame.data() + offset, length);
                                   i == 0 && waits ? links_[i]->write(at, part, frame)
                                                   : round.write(*links_[i], at, part);
                                 });
  }
  return address + kFrameMarkBytes;
}

bool Chunk::broken() const {
  return closed_ || std::ranges::any_of(links_, [](const auto& link) { return link->failed(); });
}

}  // namespace tessera
