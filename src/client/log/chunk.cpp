#include "client/log/chunk.h"

#include "base/check.h"
#include "base/invariant.h"
#include "format/record.h"

namespace tessera {

Chunk::Chunk(SendScheduler& sender, std::shared_ptr<Route> route,
             std::span<const std::shared_ptr<Link>> links, uint32_t first_unit, uint32_t units,
             const Geometry& geometry, uint64_t nonce, bool slow)
    : sender_(sender),
      route_(std::move(route)),
      first_unit_(first_unit),
      units_(units),
      unit_bytes_(geometry.log_unit_bytes),
      nonce_(nonce),
      least_listed_(least_listed_frame(geometry)),
      slow_(slow) {
  for (const std::shared_ptr<Link>& each : links) copies_.push_back({each});
}

void Chunk::for_each_entry(auto visit, uint32_t most_units) const {
  for (size_t i = 0; i < copies_.size(); ++i) {
    const Replica& replica = route_->replicas[i];
    for (uint32_t unit = 0; unit < std::min(units_, most_units); ++unit) {
      const auto open = ChunkEntry::opened(nonce_, unit == 0 ? units_ : 0, link(i).welcome().connection);
      visit(link(i), route_->layout.locate(replica.copy, CopyLayout::chunk_entry(first_unit_ + unit)),
            replica.mask, slow_ ? open.as_slow() : open);
    }
  }
}

void Chunk::close() {
  const bool was_broken = broken();
  if (std::exchange(closed_, true)) return;
  queue_fill();  // Nothing may be written behind the close.
  if (!was_broken) queue_list();
  for_each_entry([&](Link& link, RegionOffset address, Word mask, ChunkEntry open) {
    const ChunkEntry latest = open.units() > 0 && announced_fill_ ? open.with_fill() : open;
    if (!link.failed()) return link.cas(address, latest.word() ^ mask, latest.closed(used_).word() ^ mask);
    // The last verbs may be torn or missing there, so the entry cannot say how many bytes are used.
    const auto close_from = [&](ChunkEntry entry) {
      route_->servers->swap_after_cut(link, address, entry.word() ^ mask,
                                      entry.closed(std::nullopt).word() ^ mask);
    };
    close_from(latest);
    if (latest.has_fill()) close_from(open);
  });
  // Others may be waiting for as much room as this.
  const bool large = units_ > 32;
  for (const OnCopy& copy : copies_) large ? copy.link->flush() : copy.link->flush_within(kRideAlong);
}

void Chunk::give_back() {
  closed_ = true;
  for_each_entry([&](Link& link, RegionOffset address, Word mask, ChunkEntry open) {
    link.cas(address, open.word() ^ mask, mask);
  });
  for (const OnCopy& copy : copies_) copy.link->flush();
}

void Chunk::take(Round& round, PooledVector<Word>& before) const {
  before.resize(copies_.size() * units_);
  size_t next = 0;
  for_each_entry([&](Link& link, RegionOffset address, Word mask, ChunkEntry open) {
    round.cas(link, address, mask, open.word() ^ mask, before[next++]);
  });
}

bool Chunk::was_free(const PooledVector<Word>& before) const {
  for (size_t i = 0; i < before.size(); ++i) {
    if (before[i] != route_->replicas[i / units_].mask) return false;
  }
  return true;
}

RecordAddress Chunk::append(Round& round, const Buffer& frame) {
  TESSERA_INVARIANT(6, !closed_ && frame.size() <= room(), closed_, frame.size(), room());
  TESSERA_INVARIANT(6, first_unit_ + units_ <= route_->layout.log_units(), first_unit_, units_);
  sizes_.emplace_back(frame.size());
  RecordCodec::mark_frame(frame.writable(), nonce_, used_);
  const RecordAddress address = RecordAddress{first_unit_ * unit_bytes_} + used_;
  used_ += frame.size();
  for (size_t i = 0; i < copies_.size(); ++i) {
    OnCopy& copy = copies_[i];
    route_->layout.for_each_part(route_->replicas[i].copy, route_->layout.log(address), frame.size(),
                                 [&](RegionOffset at, uint64_t offset, uint64_t length) {
                                   const uint64_t verb =
                                       copy.link->write_on(at, {frame.data() + offset, length}, frame);
                                   if (offset == 0) copy.verb_of_last_frame = verb;
                                 });
  }
  sender_.before_next_step(*this);
  // A long frame goes to the home at once too, so that the two transfers overlap.
  if (frame.size() >= 32 * kKiB) round.ping(link(0));
  return address + kFrameHeadBytes;
}

void Chunk::queue_fill() {
  if (filled_ == used_) return;
  const CopyLayout& layout = route_->layout;
  const ChunkFill fill(nonce_, used_);
  const RecordAddress end = RecordAddress{first_unit_ * unit_bytes_} + used_;
  for (size_t i = 0; i < copies_.size(); ++i) {
    const Copy& copy = route_->replicas[i].copy;
    if (used_ < size()) link(i).write_on(layout.locate(copy, layout.log(end)), bytes_of(fill.stop()), {});
    link(i).write(layout.locate(copy, layout.chunk_fill(first_unit_)), bytes_of(fill));
  }
  if (!announced_fill_ && !TESSERA_MUTANT(fill_unannounced)) {
    const auto announce = [](Link& link, RegionOffset address, Word mask, ChunkEntry open) {
      link.cas(address, open.word() ^ mask, open.with_fill().word() ^ mask);
    };
    for_each_entry(announce, 1);
    announced_fill_ = true;
  }
  filled_ = used_;
}

// A fold reads a standby.
void Chunk::queue_list() {
  const uint64_t at = list_offset(used_);
  if (sizes_.empty() || at >= size() || used_ < sizes_.size() * least_listed_) return;
  const Bytes list = bytes_in(std::span(sizes_)).substr(0, size() - at);
  const CopyOffset start = route_->layout.log(RecordAddress{first_unit_ * unit_bytes_} + at);
  for (size_t i = 1; i < copies_.size(); ++i) {
    route_->layout.for_each_part(route_->replicas[i].copy, start, list.size(),
                                 [&](RegionOffset address, uint64_t offset, uint64_t length) {
                                   link(i).write(address, list.substr(offset, length));
                                 });
  }
}

}  // namespace tessera
