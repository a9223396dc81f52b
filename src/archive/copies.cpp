#include "archive/copies.h"

#include <algorithm>
#include <map>

#include "base/check.h"

namespace tessera::archiver {
namespace {

Line::Shard latest_of(const Line::Shard& one, const Line::Shard& other) {
  const auto rank = [](const Line::Shard& shard) {
    return std::tuple(uint32_t{shard.slice.splits}, shard.term, shard.top);
  };
  const Line::Shard& low = rank(one) < rank(other) ? one : other;
  Line::Shard high = rank(one) < rank(other) ? other : one;
  // Passes that go beyond a later keeper's batch have either found no change, or followed another clock.
  if (low.slice != high.slice || (low.term < high.term && low.top >= high.last_batch)) return high;
  high.entangled |= low.entangled;
  high.last_batch = std::max(high.last_batch, low.last_batch);
  for (const auto pass : Line::Shard::kPasses) high.*pass = std::max(high.*pass, low.*pass);
  return high;
}

}  // namespace

Line latest_of(std::span<const Line> lines) {
  std::map<ShardId, Line::Shard> shards;
  for (const Line& line : lines) {
    for (const Line::Shard& shard : line.shards) {
      Line::Shard& known = shards.try_emplace(shard.slice.shard, shard).first->second;
      known = latest_of(known, shard);
    }
  }
  Line latest;
  for (const auto& [id, shard] : shards) latest.shards.push_back(shard);
  return latest;
}

// A stream that the view lists was no more than a moment behind, and a restore takes no less than that. Over
// a bridge, the files lack only what was written while the next stream got its base.
bool has_kept_up(const View& view, std::span<const Line> lines) {
  const auto fits = [&](const Line::Shard& shard, const ListedStream& listed) {
    const bool is_its_own = shard.slice == view.slice();
    if (listed.is_promise()) return is_its_own && listed.id == shard.stream;
    const bool is_next = is_its_own && shard.top >= view.losses_accepted >> kLossCountBits;
    return listed.id == ListedStream::kBridge && (listed.basis == shard.stream || is_next);
  };
  for (const Line& line : lines) {
    if (std::ranges::find_first_of(line.shards, view.streams, fits) != line.shards.end()) return true;
  }
  return false;
}

Holding::Holding(Disk& disk, uint64_t cluster_id, const Line::Shard& own, uint64_t until_ms)
    : own_(own),
      until_ms_(until_ms),
      files_(find_files(disk, cluster_id, own.slice.shard)),
      last_{.author = {own.term, own.last_batch}, .number = own.last_batch, .mark = BatchHeader::kEndsPass} {
  if (TESSERA_MUTANT(copies_rank_by_lines)) return;
  for (const File& file : files_) {
    note(file.head.last);
    BatchHeader batch;
    for (uint64_t at = kFirstBatchAt;
         file.damaged && disk.read(file.name, at, mutable_bytes_of(batch)) && batch.intact();
         at += sizeof batch + batch.payload_bytes)
      note(batch);
  }
}

void Holding::note(const BatchHeader& batch) {
  if (batch.stream == own_.stream && batch.number >= last_.number) last_ = batch;
}

bool Holding::is_behind(const Holding& other) const {
  // A line from before this copy's last keeper may have counted its passes by a clock that was ahead.
  const uint64_t top = own_.term < term() ? 0 : own_.top;
  return term() <= other.term() &&
         std::max(top, last_.last_whole_pass()) < std::min(other.last_.last_whole_pass(), until_ms_);
}

bool Holding::has_passes_of(const Line::Shard& line) const {
  const uint64_t last_change = std::min(line.top, line.last_batch);
  if (own_.top >= last_change && std::min(own_.top, last_.number) <= line.top) return true;
  return last_.last_whole_pass() >= last_change &&
         (last_.author.since < last_change || TESSERA_MUTANT(resent_changes_fit_any_line));
}

bool cuts_below(const Line::Shard& line, const Line::Shard& other) {
  return line.term <= other.term && line.floor < std::min(other.floor, other.last_batch);
}

}  // namespace tessera::archiver
